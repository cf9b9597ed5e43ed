# A fee makes a busy account's transfers go one at a time

**Found by** the tester who traced the stalls of sixty nodes.

**How it shows.** On idle nodes 30 ms apart, one client's 200 transfers from four accounts took 368 ms, and 7,682 ms with a fee. A longer line is refused at half the timeout.

**Likely cause.** The fee account becomes the anchor, and `KeyQueues` sends a write behind another only if their common key is the anchor of both.

**Open.** Also send it behind if both have the same anchor, and only add to the common key. A trial took 413 ms, with rich accounts only. Low balances would meet more of the deadlocks that `EARLY_HOLD_NANOS` ends.

**Test.** `FeeOnBusyAccountTest`, which is expected to fail.
