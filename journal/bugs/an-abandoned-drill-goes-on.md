# An abandoned drill went on restoring

**Found by** `python3 -m faults.days --all-options`, at a tenth of its size on two cores.

**How it showed.** Three `backup drill-nodes` processes ran at once for one schedule, two of them beside nodes. Each has a decrypted copy and a hold against pruning, and uses CPU.

**Cause.** A drill's restore is a task. When the metadata leader changes, or a worker appears, the task is given anew. The earlier holder merely stopped taking steps. That ends every other
task, but a drill's process runs by itself. It stopped only when it printed a line a minute or more after its last poll.

**Fix.** A worker abandons the process as soon as its orders lack the task. A node does so when it forgets the attempt, up to 30 s after the leader last asked.

**A mixed cluster.** No format changes.

**Test.** `ScheduledDrillTest.aRestoreThatNobodyWaitsForStopsAtOnce`, for workers. No test covers a node's.

**Cost.** None.
