# A repair cut a survivor's tail after 16 MiB of versions

**Found by** a model that read the code, before any release. It is fixed.

**How it showed.** A survivor had logged 80 appends of one byte to a value of 500 KB. The repaired range had 34 of them. The loss lay inside
the reported window, but the survivor had those writes.

**Cause.** `EntryApplier` stops once it has written 16 MiB of versions, and leaves the rest to the next batch. `Remains` took it that every
entry had been applied.

**Fix.** `Remains` hands the rest to another applier until none is left.

**Cost.** The tail's versions stay in memory until the new range opens, and nothing but the log's length bounds them.

**Test.** `RepairLogTest.aTailOfSmallEntriesThatWriteLargeVersionsCountsToItsEnd`.
