# A schedule that came with a restore deleted backups that nothing replaced

**Found by** the tester of the borrowed full, by reading, and then shown by tests. No release had it.

**How it showed.** Such a schedule prunes the former owners' backups too. In three cases that lost what 0.7.1 keeps.

| Case | Lost |
|---|---|
| A restore to an earlier time, or a source that went on saving after its standby's promotion | The writes after the fork, once they were as old as `--keep`. No cluster and no other backup had them |
| A new schedule with a short `--keep` on the successor, and then a second failover or a switchover | All of the first cluster's backups, yearly fulls included. The new schedule now counted as inherited |
| A recovery long after the disaster | At the first success, every moment before the last full. The outage counted towards `--keep`, which it does not within one cluster |

**Cause.** "The former owner is this cluster's ancestor" was taken to mean that all its backups are this cluster's past, and were made under this retention.

**Fix.** A former owner's backups age only if they hold no write after the fork, and if the schedule keeps at least what that cluster's last saved one did.
Otherwise all of them stay until somebody deletes them. A copy applies the first rule, to its own backups and its source's. The time from a fork to its birth does not count as age.

**What failed.** The first rule went by the log alone: any backup with versions that ends after the fork. But a switchover's last round is one, so every switchover would have kept
the source's backups for ever. The changes after the fork are now read, once for each opened collection.

Keeping only the chain to the dropped writes would save space. But whoever went back a week may yet want another moment, and the chain is most of the size.

**Tests.** `InheritedPruningTest`, `BorrowedFullTest.aCopyKeepsWritesThatTheSuccessorLacksEvenOnceTheSourceHasDeletedThem`, and the `borrow` scenario.
