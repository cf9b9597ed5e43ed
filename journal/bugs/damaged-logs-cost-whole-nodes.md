# Damage in the log costs the whole node

**Found by** reading, in 0.5.0. It is what remains of [two bad blocks](two-bad-blocks-stop-the-whole-cluster.md).

**How it shows.** Two of three nodes restart with a flipped bit in their logs, in entries of different ranges that were flushed
long ago. Both set all their data aside, and every range stops. Putting a folder back does not help, since each start meets the
damage again. Damage that RocksDB's own work meets costs the node too, but there the runbook can help.

**Cause.** All ranges share one log, and a damaged record cannot be trusted to say whose entry or vote it held.

**Not fixed.** No fix was tried. A node that skipped the record could vote twice in a term, or deny an entry that it had
acknowledged, in any range. It would have to treat all its replicas as it treats an old disk's, and two such nodes would still be no majority.

**Tests.** `DamagedLogsTest`, as a known issue.
