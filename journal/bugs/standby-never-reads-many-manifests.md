# A standby whose manifests took over 30 s to read never got past them

**Found by** the tester of old leads, with a store that took 11 s for each. It had been suspected in 0.5.0.

**How it showed.** After its node restarted, the standby stayed where it was, and `job promote` waited.

**Cause.** At its timeout the standby closed the collection, and with it the manifests that it had read.

**Fix.** A reading that has only timed out leaves the collection open, so the next one finds what it has read.

**Test.** `StandbyTest.aReadingThatTakesTooLongKeepsTheManifestsThatItHasRead`.

**Cost.** None that is known.
