# An old disk that was noticed late stopped ranges that `status` had called whole

**Found by** the simulator: seeds 112997 and 118222 of `cluster`, at `a7e0bb6c`.

**How it showed.** `status` called the cluster whole, and one node was killed. A second later another set its data aside, and the
ranges that the two shared stopped.

**Cause.** That node's disk had been rolled back long before, while the only peer that could tell was away. Its replicas had
rejoined and caught up without that peer, as they may. When the peer returned with its evidence, the node gave up everything at once.

**Fix.** A node with replicas that are beyond doubt runs on after such evidence. It ignores that peer, takes no new replicas, and
stops counting, and `status` warns. After 5 s it sets its data aside as soon as it hears a majority of each such replica's other
voters. To the protocol this is the loss of the peer's answer, which it must survive anyway. A node with no such replica, a range's
only voter and a twin go at once, as before.

**Tests.** The transcripts `old-disk-that-is-noticed-late-stays-while-it-is-needed` and `...-stops-counting-first`.

**Options that lost.** All were reasoned.

| Option | Why not |
|---|---|
| Count no node until every member has answered it | One dead node would keep every rebooted one from counting |
| Forgive a disk that has caught up | The peer may be a deposed leader of a range that the disk has forgotten, and would find a majority again |
| Wait for the turn of a damaged node | That needs whole ranges, and those that it shares with the ignored peer never are |

**Cost.** Such a disk is rebuilt at least 5 s later.
