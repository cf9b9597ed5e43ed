# A round that an incremental overtook lost its history

**Found by** `python3 -m faults.days --merge --continuous`.

**How it showed.** The leader logged that continuous backup waits, since a timestamp "is older than the retained history". The round's files stayed until a later fold.

**Cause.** A schedule held history from the end of its last fold. An incremental that ends inside a running round's window moves that point past the round's start. With a retention
shorter than the round, the round then cannot finish. No moment is lost, since the next round starts at the incremental's end.

**Fix.** The hold also covers the start of each round that is under way. A round that hangs is stopped by the next backup that passes its end, which bounds the hold.

**A mixed cluster.** No format changes.

**Test.** `ContinuousTest.aWiderRoundKeepsItsHistoryWhenAnIncrementalGetsPastItsStart`.

**Cost.** History is held for one round longer, at most.
