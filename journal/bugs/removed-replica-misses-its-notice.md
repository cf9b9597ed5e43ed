# A removed replica stayed if it was still applying when it was told

**Found by** `SealTest`, when a change elsewhere shifted its timing.

**How it shows.** A replica that has been removed keeps its keys until its node next compares itself with the directory. Nothing is lost.

**Cause.** The leader sends one notice. A replica may be given up only while the writer has nothing of it, and the notice was dropped otherwise.

**Fix.** The notice waits up to 500 ms for the replica to be quiet, and is then judged anew (`Lifecycle`).

**Test.** `SealTest.aRemovedReplicaRefusesToExportAndFreesItsKeys`, as long as its seed has that timing.
