# A new schedule pruned a former cluster's backups in the copy

**Found by** the tester of changes of role.

**How it showed.** The former cluster kept 13 monthly fulls in its copy. A new schedule with 20 s left its backups in the collection, and deleted them in the copy.

**Cause.** The copier had its own version of the rule, which looked only for dropped writes.

**Fix.** [One rule of retention](../one-rule-of-retention.md) serves both places.

**Tests.** The scenario `retention`.
