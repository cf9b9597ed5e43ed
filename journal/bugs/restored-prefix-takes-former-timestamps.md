# A prefix that was restored from another cluster takes that cluster's timestamps

**Found by** a tester of breaks in history, on real processes.

**How it showed.** A cluster was lost, and `restore --prefix` brought its ledger into another. A scan that was resumed there ended
with 100 of 1,000 accounts, and a feed from the same timestamp went on over lost writes.

**Cause.** Only a restore of all keys [begins a new history](../breaks-in-history.md). After any other, the cluster answers from its own past.

**Fix.** Every complete restore from another cluster leaves that fence over its own span, also with `--replace`, unless it
[renames the keys](own-feed-stops-at-a-restore-from-another-cluster.md).

**In a mixed cluster** the fence is not made.

**Test.** `BreaksInHistoryTest`.

**Cost.** Clients cannot read the cluster's own earlier past in that span, and feeds that include it must scan again.
