# `status` did not say that a cluster is a standby

**Found by** following the runbook for a promotion after two switchovers.

**How it showed.** `job promote JOB` needs a number that each switchover changes, and `job list` calls that job a `restore`.
`declare-successor` was refused with "see `stillframe status`", which showed a healthy cluster.

**Cause.** A closed cluster's warning is left out for a standby, since that is no fault. Nothing took its place.

**Fix.** Once a standby holds its first state, `status` names its job and the command that opens it. It is no warning, so no alert changes.

**Test.** `CollectionCommandsTest.statusNamesTheJobThatKeepsAStandbysKeysClosed`.
