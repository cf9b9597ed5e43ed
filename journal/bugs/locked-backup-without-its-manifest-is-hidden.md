# A locked backup without its manifest could be hidden

**Fixed in 0.7.0.** **Found by** the tester of buckets, before 0.7.0 was released.

**How it showed.** The bucket's own key hid a locked backup's manifest. `backup delete` then hid its other files.

**Cause.** Only the manifest's lock was read, and a hidden file has none.

**Fix.** For a backup whose manifest is damaged or missing, the catalog's lock counts too. Pruning never deletes such a backup.

**Test.** `BucketRulesTest.aLockedBackupKeepsItsOtherFilesOnceItsManifestHasBeenHidden`.

**Cost.** One more listing of that backup's folder. It stays listed as damaged until its lock ends, or the delete marker is removed.
