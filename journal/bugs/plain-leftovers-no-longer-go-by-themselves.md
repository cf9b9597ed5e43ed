# Plain leftovers no longer go by themselves

**Found by** running [earlier cases](../release-cases-backups.md) on 0.7.0.

**How it showed.** Plain files of a round that 0.6.0's first key had cut short stayed in the encrypted collection.

**Cause.** Version 0.7.0 refuses a first key, and dropped [the sweep](plain-round-stays-in-an-encrypted-collection.md) with it. Collections that were already mixed still needed it.

**Fix.** `PlainLeftovers` is back, in each pruning pass and in the sweep after a backup by hand. It deletes through the log, only in the
cluster's own encrypted collection, once no plain backup is listed, and never what has a manifest.

**A mixed cluster.** The files go once an upgraded node leads the metadata group, and the collection has a log.

**Test.** `KeyChangeTest.plainFilesOfAnUnfinishedRoundGoByThemselvesAfterThePlainBackups`.

**Cost.** Each pass over an encrypted collection lists its backups' folders, and reads the mark of each unfinished one.
