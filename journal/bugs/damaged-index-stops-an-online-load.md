# One damaged catalog or index kept an online restore from loading anything

**Found by** reading what else reads the collection once the job can no longer fail.

**How it showed.** The cluster opened, and the job stayed at 0% for good, even where another chain had the same state. Only the keys that clients asked for were loaded.
The manual says that the job goes round a damaged file, or loads all the others.

**Cause.** Before any lane starts, the job cuts the keys into ranges. That reads every catalog and, in a chain of up to 5,000 files, the indexes of large files. An offline restore fails there. An
online one tried again for ever. Only the lanes knew how to go round damage, and the tests had only removed small files, whose indexes that step does not read.

**Fix.** The division only has to be roughly even. If a file keeps an online restore from weighing the keys, it cuts where the source's ranges began, which the manifest has. The lanes then meet the damage as usual.

**A mixed cluster.** No format changes.

**Test.** `OnlineRestoreTest.andRoundADamagedCatalogFromWhichItWouldPlanItsRanges`.

**Cost.** After such damage the ranges may be uneven until they split by size, and the job's progress is a guess.
