# After a kill of all nodes, errors went on when they served again

**Found by** [the fault test's upgrade from 0.4.0](../checking-every-promise.md#the-other-failures), at a load of 150.

**How it showed.** The load generator had 1,318 errors in a window that began 2.5 s after the nodes served again. That window's write p99 was 17 s.

**Reproduced** on three nodes of 0.6.0, under 30,000 operations a second with up to 262,144 in flight. All were killed, and were ready 15.7 s later. For about
six more seconds the clients refused new requests, 79,713 in all. Another 48 reached their timeout of 20 s. There was no error after that.

**Cause.** A client keeps what it is given during an outage, up to its timeout, and afterwards sends the oldest first. New requests wait behind that backlog.
If it lasts over 2 s they are refused, as in any [overload](../overload.md). So those errors did not begin in the outage, but they come from it. In `OverloadTest`'s
model, after a stall of 10 s, refusals began 2.0 s after the nodes' return. They ended 5.9 s after it at 45% of capacity, and 7.2 s at 59%.

The first run's generator was 0.4.0's, and its errors were not kept by window and kind. So its own may also have been timeouts of requests from the outage.

**Fix.** After a stall, a window counts its node as keeping up whenever the client's backlog reaches a new low. So new requests wait.
Newest first would break the order of a key's writes, and refusing the old ones would fail requests that can still succeed.

**Test.** `OverloadTest.newRequestsAreNotRefusedWhileTheBacklogOfAnOutageIsWorkedOff`. The run on real nodes was not repeated.

**Left.** Nodes that restart too cold to gain on the backlog within 2 s still count as overloaded.
`newRequestsAreNotRefusedWhileNodesWarmUpAfterAnOutage` is expected to fail.

**An option that failed.** While a node served what its stall had left, the backlog could grow to half of the timeout. That test's refusals fell only from
7,486 to 4,300. And with nodes that stayed slow, up to 4,500 requests had no answer or refusal 5 s after the load had ended, against none.
