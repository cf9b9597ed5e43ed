# A feed on nodes that were cut off skipped writes after a repair

**Found by** a tester of the clients, on real processes.

**How it showed.** Two of five nodes were cut off, with a majority of ten ranges. They stopped answering gets, but kept moving a feed's `resolved`. After
`range repair`, the consumer took its cursor to a healthy node. It got none of 20 new writes, and no error.

**Cause.** A feed of over eight ranges takes its time from all of a node's leases at once. Nothing there asked whether the node still knew the time.

**Fix.** A node that could not stamp a write gives no time, so no pass begins. One that has begun can still end, at its earlier time.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.aWideFeedStopsOnNodesThatAreCutOff`.

**Cost,** and the other options: see [the time that clients are shown](../time-after-an-outage.md).
