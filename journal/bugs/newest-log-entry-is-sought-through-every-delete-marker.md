# The log's newest entry was sought through every delete marker

**Found by** reading the log's code with a versioned bucket in mind, before any release had it.

**How it would show.** Each trimmed entry leaves delete markers until a lifecycle rule takes them, which under Object Lock is weeks. A
continuous backup makes a million or more. Every change of the collection listed a thousand names of `log/`, where about a hundred are
live, so the store had to pass over all the markers to fill the page. Users of Amazon S3 report minutes for such a listing.
With `versions-at` every version in the folder was fetched, each time.

**Fix.** `Destination.firstName` asks for 16 names, and stops at the first that is an entry. In the past it stops at the first page that settles one.

**Second fix.** Trimming and `backup verify` listed the whole folder too. They now go by the entries' numbers. Trimming lists only after one that failed, or for an entry that came late.
`backup verify` asks for up to 66 files that are not there.

**Open.** Trimming still lists `checkpoints/`, which gets about a thirtieth as many markers. Only a listing finds the parts of a writer that lost its race, since their names
are hashes. Nothing was measured on a hosted store.

**Tests.** `DeleteMarkersTest`, and `CollectionLogTest.trimmingListsTheLogOnlyAfterItHasFailed`, whose check of `checkpoints/` is expected to fail.
