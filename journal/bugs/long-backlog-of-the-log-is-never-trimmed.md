# A long backlog of a collection's log was never trimmed

**Found by** reading, and shown by a test with a listing of one page, as a bucket gives. No release had it: 0.7.0 lists at every trimming.

**How it showed.** A key that may not delete took 1,200 backups, and was then allowed to delete. 1,558 files stayed in the log, where under 132 should. That
costs room and gives no wrong answer, since readers start from the highest number. A folder is listed whole, and did not have it.

**Cause.** After a trimming that failed, the next one deleted what the first 1,000 names showed. Those are the newest. The one after that found no
entry just before its own 32, and took that for the end.

**Fix.** With a backlog of 400 entries or more, a trimming finds the oldest by bisection and deletes 400 from there. The newest go last, so each trimming sees that more are left.

**Not chosen.** Listing until nothing is left holds up a round for as long as the backlog takes. Listing one page each time would pass ever more delete markers in a versioned bucket.

**A mixed cluster.** No format changes. A writer of 0.7.0 deletes the newest of a backlog, and so does `backup reindex`. Trimming then no longer sees the rest,
of which each `backup reindex` deletes up to 1,000 files.

**Test.** `CollectionLogTest.trimmingCatchesUpWithMoreEntriesThanOneListingHas`.

**Cost.** While there is such a backlog, as always with a key that may not delete, every 32nd entry makes one or two small reads for each binary digit of its number, in place of a listing. Not measured.
