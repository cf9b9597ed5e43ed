# Outages aged the backups of a copy, and of a successor

**Found by** the tester of changes of role.

**How it showed.** After an outage of longer than `--keep`, a copy deleted the last moments before it, which its source kept. A successor did the same with its source's outage.

**Cause.** Only a cluster's own pruning knew that cluster's outages.

**Fix.** [One rule of retention](../one-rule-of-retention.md) saves them in each backup. That costs about 60 bytes an outage in each manifest, for at most 64.

**Tests.** `InheritedPruningTest.anOutageOfTheirClusterDoesNotAgeThem`, `CopierTest.aLongPauseBetweenBackupsThatSaveNoOutagesAgesNothing`, and the scenario `retention`.
