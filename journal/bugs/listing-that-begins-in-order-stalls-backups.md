# A listing that only begins in order stalls backups

**Open.** Found by a tester of the fixes to collections, on real processes with a mock of S3. No real store is known to list so.

**How it shows.** Ten backups are copied, in the order of their names, to a store that lists by time of upload. The next backup waits, since
"the destination does not list a file that it has stored". `status` warns. A reading of the newest state is right.

**Cause.** [16 names in order](store-that-lists-out-of-order-restores-an-old-state.md) count as a sorted listing, so the new entry is never seen.

**Not a fix.** Listing the whole log costs without bound where nothing may be deleted. Doing so only after a writer has missed its own entry
would let it go on while pruning and listings still see an old log. A read of the next number after each listing should work, at one more request each time. None was tried.

**Test.** `S3StoresTest.theFirstNameIsFoundInAListingThatOnlyBeginsInOrder`, which is expected to fail.
