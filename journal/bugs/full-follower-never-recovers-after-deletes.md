# A follower that had filled its disk never recovered

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** After every key was deleted and collected elsewhere, the node stayed full and behind.

**Cause.** The deletes that would have made room were among the entries that it had no room for, and a copy needed room
too.

**Fix.** A replica that has been turned away for a minute asks for a copy, [as a damaged one
does](two-bad-blocks-stop-the-whole-cluster.md), and gives its data up when one is offered. `Starvation` lets one go
every five seconds.

**Tests.** `DiskSpaceTest.aFollowerThatStaysFull*` and `aFullFollowerKeepsItsKeys*`.

**Cost.** A disk that something else fills for over a minute may need copies where the log would have done.
