# A schedule built on a full that was noted as damaged

**Found by** reading, and by a tester of the operator's tools, on real processes.

**How it showed.** `backup verify` had found the only full damaged. Incrementals completed until the next full was due, and none could be restored.

**Cause.** A schedule looked at manifests, and not at the notes about data.

**Fix.** If every chain to the newest moment has a noted backup, a full falls due at once. `status` warns, and the lag counts from the last
sound moment. The schedule sees that after its next job or fold.

**An option that lost.** Treating a note like a damaged manifest. Incrementals and rounds would stop for the hours of that full, although one bad file
spares nearly all keys and may be put back.

**A mixed cluster.** The metadata leader decides.

**Test.** `RestorePointsTest.aScheduleTakesAFullWheneverItsChainIsFoundDamaged`, and the one after it.

**Cost.** Two listings after each job and fold, and a needless full if the file was put back but not verified.
