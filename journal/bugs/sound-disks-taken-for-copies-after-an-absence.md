# Sound disks were taken for copies after a peer's absence

**Found by** a review of the rule that a [copy's position leaps](../moving-nodes.md). No release had the bug.

**How it showed.** Two of three nodes restart while the cluster is quiet. The third is then cut off or frozen while their logs grow by 17 million changes,
which takes minutes to hours under load. When it returns, it tells both that they are copies, and both set their data aside.

**Cause.** A peer refuses a leap if another run has reached the position at which this one began. A restart without a reboot began at the very position at which
the run before had ended, so that held for a sound disk. And a peer cannot tell a leap from growth that it has missed. No seed runs long enough to grow so far.

**Fix.** Every start moves the position on by one before it tells any. So two runs of one disk never overlap, however far the log grows.
Release 0.6.0 takes that step only after a reboot, so a leap must now also be over two thousand million changes.

A higher threshold alone was not enough: two nodes of a large cluster may share no range for weeks.
Asking for a strict overlap would miss an original that went on by exactly one change.

**Tests.** `OldDiskTest.soundDisksThatGrewWhileAPeerWasCutOffAreKept`.
