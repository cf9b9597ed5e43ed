# A listing that only begins in order stalls backups

**Found by** a tester of the fixes to collections, on real processes with a mock of S3. No real store is known to list so.

**How it showed.** Ten backups are copied, in the order of their names, to a store that lists by time of upload. The next backup waits, since
"the destination does not list a file that it has stored". `status` warns. A reading of the newest state is right.

**Cause.** [16 names in order](store-that-lists-out-of-order-restores-an-old-state.md) count as a sorted listing, so the new entry is never seen.

**Fix.** The log's numbers have no gap, so after a short listing the next number is read. If that exists, and a second short listing still lacks it,
the whole log is listed.

**Options that lost.** Always listing the whole log costs without bound where nothing may be deleted. Doing so only after a writer has missed its own entry
would let it go on while pruning and listings still see an old log.

**A mixed cluster.** Nodes of 0.7.0 still believe the first name.

**Test.** `S3StoresTest.backupsGoOnInAStoreWhoseListingOnlyBeginsInOrder`. It replaces one that demanded the first of any names, which only a whole listing can give.
`DeleteMarkersTest` now allows the one read, and the same listings as before.

**Cost.** One more request each time that a bucket's log is looked at.
