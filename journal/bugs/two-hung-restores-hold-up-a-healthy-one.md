# Two hung restores held up a healthy one

**Found by** the reviewer of the manual, by reading, before 0.6.0 was released. It was reproduced only in the simulator.

**How it shows.** On a heap of 1 GiB, two restores hang on one collection. A third, from another collection, loads nothing in
three minutes, and waits for "memory that other restores hold". Beside one hung restore it completes.

**Cause.** A lane that hangs keeps its buffers. Each restore could take three quarters of the restores' budget, in up to twelve
lanes of 6 MiB, and nothing limited what several take together. By calculation it takes about one hung restore for each GiB
of heap, and at least two.

**Fix.** All lanes of the usual size share those three quarters. The rest is for one lane of the least size for each collection that has no other.
A first fix gave each collection three quarters, so two that hung still took it all.

**Cost.** Beside a busy restore, one from another collection may start with one small lane, and a second from the same collection may wait for a lane to end.

**Open.** Each further collection that hangs keeps its small lane. By calculation a heap of 1 GiB goes on beside two hung collections, and one of 16 GiB beside all 31,
or a third as many with long chains. A lane's rows are on its thread's stack, so they cannot be taken away as [an upload's](hung-backup-of-large-values-holds-up-a-healthy-one.md) are.
Smaller lanes would only raise the number. One row may have 4 MiB, so 31 hung lanes can hold twice the 61 MiB that restores have of such a heap. Admitting
a lane beyond the budget would trade one job's wait for the node's heap.

**Tests.** `HungMemoryTest`. Its `alsoIfTheyReadThree` is expected to fail.
