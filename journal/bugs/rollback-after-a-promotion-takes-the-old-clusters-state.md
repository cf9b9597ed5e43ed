# A rollback after a promotion took the former cluster's state

**Found by** a tester of access and failover, on real processes.

**How it showed.** The former cluster's continuous backup went on after a failover. On the new cluster, `restore --replace` to a
moment before the take-over succeeded, and undid 200 writes that had been confirmed before that moment.

**Cause.** A chain was chosen by time alone. Only a moment that two clusters' backups cover needed `--cluster`.

**Fix.** `RestoringCluster` refuses another cluster's chain wherever this cluster's past may be meant, unless the operator names
that cluster. For `--replace` and its dry run that is always. For `--into` it is any cluster that this one has taken keys over from, which a metadata row lists. It would not do to ask only about the cluster that this one
was restored from: a standby of a prefix leaves no such record, and a rollback of all keys overwrites it. A plain restore into an
emptied prefix had the same fault, and is refused where the two clusters are known to be related.

**A mixed cluster.** The metadata leader decides. One of 0.7.0 does not refuse.

**Test.** `FormerClusterTest`.

**Cost.** A script that uses `--replace` with another cluster's backups, or `--into` with a related one's, must add `--cluster`. The fault test, the
`recovery` scenario, two tests and a benchmark did, and now name the source.
