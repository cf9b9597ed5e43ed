# Writes that keep failing starve a transaction that watches their key

**Found by** the third tester of clients, before 0.6.0 was released. The fix of [watched
deletes](watch-misses-a-key-set-and-deleted.md) had brought it in.

**How it showed.** Beside 4,000 conditional writes a second of an absent key, all failing, an `EXEC` that watched that key got
`UNAVAILABLE` after 20 s.

**Cause.** A watch of an absent key was sent back while any write that could create the key was in flight. Whether that
will fail is not known until it is applied.

**Fix.** The watch waits for those outcomes, and is sent back only if one may have written. Meanwhile the leader holds back later
writes that could create the key. Writes take their turns in the order in which they became ready, so two watches cannot wait
for each other. Nothing in the log changed. Since 0.7.0 the watch [reserves its keys](../one-order.md#watches), to the same effect.

**Tests.** `WatchTest.aWriteOfTheKeyThatIsBoundToFailDoesNotDelayIt`, `laterWritesOfTheKeyWaitForTheirTurn` and
`twoThatWaitAndWriteTheKeyDoNotHoldEachOtherUp`.

**Cost.** Writes of a watched, absent key can wait for one round of replication.
