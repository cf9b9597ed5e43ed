# Damage in flushed log still cost a node at once, in two ways

**Found by** the tester of the fixes to the log, after [the first fix](damaged-logs-cost-whole-nodes.md).

**How it showed.** Two of three nodes set their data aside, for a bit in an old file's last batch, or for damage that they met while running.

**Cause.** Recovery took the bad batch for the file's end, and the gap for a missing file. A running node's note kept its restart from opening the log.

**Fix.** A gap between files of consecutive numbers counts as unreadable bytes, under the same checkpoint rule. A running node leaves
the note `damaged-log`. Its restart goes on only if recovery finds that damage and gets past it.

**Tests.** `WalTest.damageInAFilesLastBatchIsHarmlessOnlyIfACheckpointCoversIt` and `NotedLogDamageTest`.

**Cost.** The running node still exits once.
