# A blocked log left a metadata leader that did nothing

**Found by** the tester of what the code assumes of the outside, in 0.5.0.

**How it showed.** One node logged into a pipe that nobody read. Once it was elected, all commands failed for as long as that
lasted.

**Cause.** The control loop blocked in writing a line, while the range loop kept the lease.

**Fix.** A thread of its own writes a node's standard error. A line waits up to 200 ms for it, so that the last lines before
a halt get out. After one such wait in vain none waits until the reader has caught up, and what exceeds 1 MiB is dropped and
counted.

**Tests.** `LogOutputTest`.

**Cost.** A switch of threads for each line.
