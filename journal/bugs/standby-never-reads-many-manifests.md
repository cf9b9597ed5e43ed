# A standby whose manifests took over 30 s to read never got past them

**Found by** the tester of old leads, with a store that took 11 s for each. It had been suspected in 0.5.0.

**How it showed.** After its node restarted, the standby stayed where it was, and `job promote` waited.

**Cause.** At its timeout the standby closed the collection, and with it the manifests that it had read.

**Fix.** A reading that has only timed out leaves the collection open, so the next one finds what it has read.

**Test.** `StandbyTest.aReadingThatTakesTooLongKeepsTheManifestsThatItHasRead`.

**Left.** If the newest backup is a full, the standby reads all manifests afresh to choose its chain, within the same 30 s. The third tester of the fixes to backups saw
a promotion still wait after 173 s. No test shows that.

**Cost.** None that is known.
