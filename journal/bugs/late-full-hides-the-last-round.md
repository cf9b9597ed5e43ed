# A late full passed for the backup of a switchover's last write

**Found by** the nodes' logs of a drill: two of ten take-overs said "No full is borrowed". No release had the bug.

**Cause.** The former source stops its schedule once that has saved the last write, which it judged by the schedule's last success. A full that began after the pause and ended before the next round raised that.
But a full holds only its own moment, so the collection could not restore the successor's birth. The successor then had no backup until its own full ended, 13 s later. Only a small cluster's full is that quick.

**Fix.** While a continuous schedule's last success is a full's, the source waits for the next round. The first form of that asked every full for its time, and so stopped the node on one that had been cancelled
before it had any. Seed 3045 of the `switchover` scenario found that.

**Test.** `SwitchoverTest.aFullThatEndsAfterTheLastWriteDoesNotPassForItsBackup`.
