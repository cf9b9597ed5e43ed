# An adoption on a flapping share hid every backup

**Found by** the tester of the collection's log, which moved a directory away for a few calls at each point of an adoption. No release had it.

**How it showed.** The new log listed no backup, and nothing warned. The share had to be away for the listing of the manifests, and back for the entry.

**Cause.** A share that is away lists as empty. Without a log that was wrong for a moment, but the log kept it.

**Fix.** An empty listing counts only if the collection can be seen, and is then made again, as for a missing file.

**Test.** `UnmountedShareTest.aShareThatIsAwayForAFewCallsOfAnAdoptionHidesNoBackup`.

**Cost.** A few more listings when a new collection gets its log.
