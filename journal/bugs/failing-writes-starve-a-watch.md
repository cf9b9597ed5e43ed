# Writes that keep failing starve a transaction that watches their key

**Found by** the third tester of clients, before 0.6.0 was released. The fix of [watched
deletes](watch-misses-a-key-set-and-deleted.md) had brought it in.

**How it showed.** Beside 4,000 conditional writes a second of an absent key, all failing, an `EXEC` that watched that key got
`UNAVAILABLE` after 20 s.

**Cause.** A watch of an absent key is sent back while any write that could create the key is in flight. Whether it will fail is
not known until it is applied.

**Not fixed.** No fix was tried. The leader would have to hold later writes of the key back until the watch is logged. The
earlier bug lost updates, so its fix stays.

**Tests.** `WatchTest.aWriteOfTheKeyThatIsBoundToFailDoesNotDelayIt`, as a known issue.
