# An old disk from a cluster's one-node days served, and lost writes

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** A cluster grew from one node to three. A successor of the first machine started on a snapshot from before
that, gave old values, and acknowledged writes that the cluster never had.

**Cause.** A replica on a disk in doubt waits for its other voters, and this one had none. A member never asked its `--join`
list.

**Fix.** An only voter in doubt waits for every node that can be found. It first hears from its whole `--join` list, or from
one member on it, and waits three seconds for members to introduce themselves. At a new address and without a list, it can
neither ask nor be called, so it waits to be given a list.

**Tests.** `JoinListTest`.

**Wrong guesses.** Once it had set its data aside, a node without `--join` knew no peer to rejoin through. A former member
now also asks those who call it.
Introductions alone came too late in 8 of 200 seeds, so a node whose heartbeat arrives is awaited too.

**Left.** At its old address and without `--join`, while no member can call it, such a disk still serves. Its files, its options and
all that it hears are then exactly those of a lone node after a reboot. So any rule that stops the one stops the other, and no cluster
of one node would come back from a power cut by itself. `JoinListTest` has this as a known issue.

**Cost.** A cluster that began with one node and still has one serves about two seconds later after a reboot, and not until
the other addresses of its `--join` list answer. If it moves to another machine and address, it must be started once with `--join`.
