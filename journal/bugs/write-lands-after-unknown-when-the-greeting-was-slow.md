# A write still landed after `UNKNOWN` if its connection had been slow to open

**Found by** the tester of the fixes to clients, before 0.6.0 was released.

**How it showed.** All nodes rebooted with clocks 3 s slow, and a client's new connections took 5 s to open. A delayed put then
overwrote a write that was made after its `UNKNOWN`. By reading, a greeting with time 0 could also add 30 s to a write's timeout.

**Cause.** Writes were dated by the highest clock heard from any node, with [exceptions](write-lands-after-unknown-when-cluster-time-fell-behind.md)
for a node that was seen to be behind. That test compared the greeting with the estimate at dialling, and missed a smaller lag.

**Fix.** One rule replaces the exceptions: an attempt goes only to a node whose own clock will have passed its expiry by the write's
deadline. Each connection reckons that clock from its own readings, and starts over when an answer is below what it reckoned before
asking. An attempt can reach only the process that gave those readings, so what a reboot loses does not matter.

A retry keeps its expiry, and waits while its node is too far behind. A write expires a tenth early, so that a node's usual lag,
at most 1.2 s, holds up no retry at the default timeout. The highest clock heard now only tells when it is worth asking a node for the time.

**Options that lost.** Moving the deadline breaks the timeout. An earlier expiry for the retry could drop its receipt while the first attempt can still land.

**Tests.** `EndedWriteTest`: the three tests whose names start with `norDoesOne`, and `aRetryGetsThroughToANodeThatWasBehindWhenItGreeted`.

**Cost.** A write rides out 18 s of a 20 s timeout once it has been sent. One that is unanswered when cluster time loses more than
that margin ends in `UNKNOWN`. The first write to a node after fifty timeouts of silence from it takes one more round trip.

## A clock that goes back while the attempt is on its way

**Found by** reading, and then shown on real processes of 0.7.0. A node was cut off, and so was a Java client's put to it. The other two rebooted with slow
clocks, were given `node lost`, and lost 39 s. The first rejoined and got the lease. The put then overwrote a write that was made after its `UNKNOWN`.

**Cause.** The client cannot know of that change, and the node took no note of it.

**Fix.** A node counts by how much its stamps have fallen behind the times that it showed. If that has grown by over a hundredth of an attempt's life since
its connection opened, the node closes the connection, and the client reckons anew. An attempt that waits inside the node
is sent back by the same rule. A retry leaves room for both hundredths.

**Options that lost,** by reasoning. Closing all connections at any loss would do so at each change of timeline, which can lose milliseconds. Naming the timeline in
each attempt would refuse writes at each change too, and would not cover older clients.

**In a mixed cluster** upgraded nodes have the fix, for clients of any release. An older client's retry may lack the room, and land up to a fiftieth of its timeout late.

**Test.** `ClockSetBackTest`. No test has an attempt wait inside the node as the clock goes back.

**Cost.** One reconnection. At the default timeout a retry suits a node that lags by 1.6 s, where it was 2 s.
