# An old disk from a cluster's one-node days served, and lost writes

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** A cluster grew from one node to three. A successor of the first machine started on a snapshot from before
that, gave old values, and acknowledged writes that the cluster never had.

**Cause.** A replica on a disk in doubt waits for its other voters, and this one had none. A member never asked its `--join`
list.

**Fix.** An only voter in doubt waits for every node that can be found. It first hears from its whole `--join` list, or from
one member on it, and waits three seconds for members to introduce themselves.

**Tests.** `JoinListTest`.

**Wrong guesses.** Once it had set its data aside, a node without `--join` knew no peer to rejoin through. A former member
now also asks those who call it.
Introductions alone came too late in 8 of 200 seeds, so a node whose heartbeat arrives is awaited too.

**Left in 0.6.0.** At its old address and without `--join`, while no member could call it, such a disk still served. So it did with only its own address as the list.
Its files, its options and all that it hears are then exactly those of a lone node after a reboot, so no rule can tell the two apart.

**Second fix.** The operator says which it is. Without `--single-node`, a sole voter in doubt waits until it has met another node. With it, no node can join,
so a start script that has the option cannot belong to a cluster that grew. Empty nodes behind a shared name do not count, since its records may lack the members.

The other option was to take a missing `--join` for that word, which breaks no lone node's script. It leaves the bug: the old disk has no `--join` either, and a cluster
that grew under 0.6.0 never needed one.

**Cost.** A cluster of one node needs the option to come back from a reboot, and says so in its log at every start without it. An image of a whole machine from the
one-node days has the old option too, and is believed unless a member calls within three seconds.
