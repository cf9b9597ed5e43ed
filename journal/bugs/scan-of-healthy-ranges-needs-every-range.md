# A scan of healthy ranges needed every range

**Found by** the tester of clients, in 0.5.0.

**How it showed.** A scan of more than eight ranges failed while an unrelated range had no majority.

**Cause.** Beyond eight ranges the client asked for the time of the whole cluster, which needs a leaseholder of every key.

**Fix.** If that has no answer after a second, the client also asks for the time of its span alone. The shared question comes
first because a node can answer many clients with one round of calls.

**Tests.** `WideScanTest`.

**Left.** A scan whose span includes the range that is down fails, even if its limit would have stopped it earlier: its
timestamp must cover the whole span.

**Cost.** During such an outage a wide scan starts a second late, and makes its node call every node.
