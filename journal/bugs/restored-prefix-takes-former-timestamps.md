# A prefix that was restored from another cluster takes that cluster's timestamps

**Open.**

**Found by** a tester of breaks in history, on real processes.

**How it showed.** A cluster was lost, and `restore --prefix` brought its ledger into another. A scan that was resumed there ended
with 100 of 1,000 accounts, and a feed from the same timestamp went on over lost writes.

**Cause.** Only a restore of all keys [begins a new history](../breaks-in-history.md). After any other, the cluster answers from its own past.

**Not tried.** The same fence over the prefix alone would also stop the cluster's own feeds and reads of the past, if they include the prefix.

**Test.** `BreaksInHistoryTest`, expected to fail.
