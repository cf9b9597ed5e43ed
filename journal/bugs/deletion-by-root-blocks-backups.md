# A deletion by root left a collection that its nodes could not write

**Found by** the third tester of operations.

**How it showed.** After `sudo stillframe backup delete --without-manifest` in a collection with no complete backup, the next
backup waited at 100% with "permission denied".

**Cause.** The deletion's intent was the first file in `manifests/`, so root made that folder. The deletion's bar kept it there.

**Fix.** Whoever makes `manifests/` gives it the owner and group of `data/`, if allowed to. A folder that root made earlier needs `chown`.

**Test.** `DirectoryDestinationTest.aDeletionByRootLeavesTheFolderOfManifestsToTheOwnerOfTheData`, which runs only as root.
