# A share that hung under a restore stopped every other collection

**Found by** the testers of restores and of what the code assumes of the outside, in 0.5.0.

**How it showed.** A continuous backup to a healthy folder stopped for good when another folder hung under a restore.

**Cause.** Manifests were read on virtual threads. A file read keeps its carrier thread, and the whole process has one for each
core.

**Fix.** A folder's manifests are read on platform threads, at most 64 for each of the collection's own threads.

**Tests.** `DirectoryDestinationTest.readsThatHangHoldUpNoOtherCollections`.

**Cost.** A short-lived thread for each manifest that is read from a folder.
