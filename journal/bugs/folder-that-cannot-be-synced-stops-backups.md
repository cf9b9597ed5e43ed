# A folder that could not be synced or listed stopped backups, or a node

**Found by** a script that imitates a public report about another backup tool.

**How it showed.** A backup failed with only "Invalid argument". A node did not start below a folder that it may enter but not list.

**Cause.** Syncing a folder needs the right to list it, and a file system with that call.

**Fix.** The whole file system is synced instead. See [real buckets and shares](../real-buckets.md).

**Test.** `FoldersTest`.
