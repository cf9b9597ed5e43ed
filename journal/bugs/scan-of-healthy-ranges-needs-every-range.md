# A scan of healthy ranges needed every range

**Found by** the tester of clients, in 0.5.0.

**How it showed.** A scan of more than eight ranges failed while an unrelated range had no majority.

**Cause.** Beyond eight ranges the client asked for the time of the whole cluster, which needs a leaseholder of every key.

**Fix.** If that has no answer after a second, the client also asks for the time of its span alone. The shared question comes
first because a node can answer many clients with one round of calls.

**Tests.** `WideScanTest`.

**The rest.** A scan whose span included the range that was down still failed, even if its limit would have stopped it earlier. After a
second the client now also asks the scan's first range for a time that is valid for the whole cluster, as `run` does. A node of 0.6.0 is not asked.

**Cost.** During such an outage a scan starts a second late, and a wide one makes its node call every node.
