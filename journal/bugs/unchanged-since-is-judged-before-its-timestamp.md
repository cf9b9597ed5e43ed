# `UnchangedSince` failed although it held, and took a timestamp in the future

**Found by** the third tester of the record, before 0.6.0 was released.

**How it showed.** Beside a stream of puts, 21 of 3,064 writes under `UnchangedSince(key, now())` were not applied, though the key had no later version. With a
timestamp an hour ahead, the write was applied over another client's put.

**Cause.** The leader looked the key up at once. A write that was stamped before the timestamp could still be on its way to the store, and nothing checked that
the timestamp had come.

**Fix.** If the range is not sealed up to the timestamp, the leader first reads as of it. That waits for those writes, and refuses the future. The client
passes that refusal on, unless an earlier attempt is unanswered or a node has given the timestamp out.

**An option that lost.** Refusing with `ERR`, which clients of 0.5.0 would not retry. An earlier attempt could still land once its timestamp had come.

**Tests.** `WatchTest.aWriteThatIsAheadInTheLogButStampedBeforeTheTimestampIsNoChange` and `aTimestampInTheFutureIsRefused`, and
`ClientRetryTest.aWriteWhoseConditionIsInTheFutureIsNotRetried`.

**Cost.** One more round of the log for a condition whose timestamp is newer than its range's last entry. `WATCH` has always read as of its timestamps, and pays nothing.
A client of 0.5.0 that names the future gets `UNAVAILABLE` at its timeout.
