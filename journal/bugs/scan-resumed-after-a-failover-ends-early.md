# A scan that was resumed after a failover ended early

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The second page, asked of a promoted standby, was empty and final: 100 of 1,000 accounts.

**Cause.** Only a cluster from `init --restore` refused the time before its restore. Any other answered that it had no keys then.

**Fix.** A restore of all keys from another cluster leaves a lifted fence over all earlier time, with a token of its own. A timestamp after the
restore's end is still answered, as when the former clock was far ahead. See [the design](../breaks-in-history.md).

**In a mixed cluster** the fence is not made, nor is it added for restores that ended before the upgrade.

**Test.** `BreaksInHistoryTest`.

**Cost.** One more log entry in each range. Clients cannot read the cluster's own past before such a restore.
