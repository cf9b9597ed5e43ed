# A graceful restart made ioredis repeat increments

**Found by** the tester of connectors and runbooks, before 0.6.0 was released.

**How it showed.** 13,129 calls of `INCR`, none of which failed, left a counter of 13,178 after the client's node got SIGTERM and was started again.

**Cause.** The node closed its Redis connections with commands applied and unanswered. By default ioredis reconnects and sends those again.

**Fix.** After handing its leases over, the node starts no more commands, and answers those that it has started, for up to 3 s. It then closes only its
sending half. A full close with input unread would send a reset, at which a client can drop replies that it has not read yet.

**Tests.** `ClosingTest.aNodeThatStopsAnswersAllThatItHasStartedAndStartsNoMore`.

**Left.** A crash or a cut still leaves commands unanswered, and any new connection has lost its `WATCH`. The process ends 200 ms after its last reply. The second
tester of the fixes to clients showed that a client which is busy for longer sends first, gets a reset, and drops the replies. Waiting for every client to close
would make each stop wait out its limit for idle pools, and only move the limit.

**Cost.** A stopping node's Redis port closes 200 ms earlier. A stop takes up to 3 s longer if a command hangs.

## Long pipelines

**Found by** a tester of clients, on real processes. Pipelines of 300 transactions were cut after the 3 s, with one or two applied and unanswered.

**Cause.** Transactions across groups on the same keys run one after another. The node went on starting those that it had read until it exited.

**Fix.** After 3 s, commands that still wait for their turn get `UNAVAILABLE`, and those that are running get another 3 s. Waiting for the whole pipeline
would have no bound. In three stops the tester's script had found nine counters ahead of their last reply, and now found none.

**A mixed cluster.** Each node closes its own connections.

**Test.** `ClosingTest.aNodeThatStopsRefusesTheRestOfALongPipelineAndAnswersWhatItHasApplied`.

**Cost.** A stop takes up to 3 s longer again if a command hangs.
