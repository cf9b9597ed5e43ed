# The audit log misses changes after a crash

**Found by** the authors of the audit log. It was a documented limit of 0.7.0.

**How it showed.** A node took a command while its log hung, or just before it was killed. The command took effect, and left no line.
Also, a command that may have taken effect was logged as `failed`.

**Cause.** Lines waited in memory, and nothing waited for them. Pruning logged only after it had deleted. Every error counted as a failure.

**Fix.** A command, a pruning and `backup delete` begin once `AuditLog.save` has their `started` line on disk. A line that the log has not
taken in 0.2 s is synced to a file of its own in the node's directory, until the log has it. If neither works in 3 s, the change is refused.
A revocation goes on even then, with a line in the node's ordinary log. `UNKNOWN`, and any failure to hear from the node that decides, is logged as `unknown`.

Refusing whenever the log hangs would be simpler, but a revocation would then have no record.

**A mixed cluster.** Each node logs by its own release's rules. No message changes.

**Tests.** `PassTest.aCommandWaitsUntilItsStartIsSavedAndOnlyARevocationGoesOnWithout` and `aCommandThatMayHaveTakenEffectIsNotLoggedAsFailed`;
`AuditFileTest.aLineThatTheFileCouldNotTakeIsLoggedOnceAfterARestart`; `python3 -m faults.users`.

**Cost.** Two syncs for each command, and 0.4 s while the log hangs. A node whose log and directory both take no write refuses commands.
