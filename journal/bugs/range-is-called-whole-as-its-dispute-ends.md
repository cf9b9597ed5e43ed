# A range was called whole just as its dispute ended

**Found by** seed 115 of the `bank` scenario, which kills a node as soon as `status` shows no under-replicated range. One range then served nothing until that node was back.
The seed passed on later commits, by timing. It was replayed on the commit where it had failed.

**Cause.** The range's replicas had differed for half a minute, with no majority. `status` counted it as short only because a range in dispute has no leaseholder to vouch for its replicas.
Then came the verdict, and two nodes had news: the leader that all replicas keep up with its log, and the loser that its replica is unfit. The leader's report arrived first, after 0.45 s.
The loser's waits for a tick of 500 ms and then for its report's period. In between, the range had three good replicas by the metadata leader's count, and two in truth.

**Fix.** A node also reports which of its replicas are in dispute, and `status` does not count those. A loser stays on that list until it has been copied again, so no order of reports leaves a gap.
The same count keeps a node from deleting its set-aside data during a dispute. The field is left out while it is empty, and 0.7.1 ignores it.

| Option | Why it lost |
|---|---|
| Hurry the loser's report | It shortens the race and does not end it |
| Report disputed replicas as damaged | It needs no new field, but placement and `node remove` would then act on a range with no counted replica, which they cannot mend before the verdict |
| Let the leader call the loser lagging | A new leader does not know the verdict |

A replica that is contradicted with no dispute before is still counted until its next report. It was as wrong before anyone knew, so no report could have come in time.

**Test.** `RunningHashTest.aRangeIsNotCalledWholeBetweenTheEndOfItsDisputeAndTheRepair` holds the loser's report up for two seconds.
