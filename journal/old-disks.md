# Noticing a disk that was rolled back in place

## The problem

Nodes 1 and 2 commit a write while node 3 is away. Node 2's disk goes back to a volume snapshot, with the same inodes.
Node 1 is cut off, node 3 returns and vouches for node 2, and the two elect a leader without the write. We found this by
reasoning, and reproduced it. The first release documented it, and its simulator rolled a disk back only when every peer
remembered more.

From inside the cluster this cannot be told from "node 1 died, node 2 restarted, node 3 lags": only node 1 knows. So
any fix either waits for node 1, or finds evidence outside the disk.

## Options

| Option | Verdict |
|---|---|
| Wait for every peer at every start | Safe. But a crashed process could not return while any one peer is down. Reasoned, not built |
| Wait, but give up after `replication.dead-after` | A long partition would still lose the write. Rejected |
| A second fsync to another device on every commit | Needs a second device, costs every write, and a snapshot of the whole VM takes both. Reasoned |
| Peers make their memory durable before counting an acknowledgement | Does not help: node 3 never saw the acknowledgement |
| A node that was away needs all peers to let it back in | Lets node 2 reboot while node 1 is known to be out. But a healed partition would then need every node up. Reasoned |
| **Note the position in `/dev/shm`; wait for every peer only when the note is gone** | Chosen |

The note is one store to a mapped page after each fsync, before any answer leaves. A killed process keeps it, no disk
snapshot has it, and a reboot removes it. What is left to pay is a reboot *while* another replica of the range is down.
That range then waits, where plain Raft would serve. We chose a wait that an operator can end over a loss nobody sees.

A peer that is gone for good has nothing to tell, so it is not waited for: one that was removed, one at whose address a
new disk answers, or one named with `--lost-node`. This must work without the metadata group, which may itself be
waiting. A directory that is *known* to be a copy accepts only the operator's word, because a wiped peer and an old copy
are two lost disks.

## What went wrong on the way

Once every power cut put logs in doubt, 33 of the first 3,000 seeds made no progress after healing. None lost data. The
rule for copies, "a majority of sure votes, or everyone's", had never met a whole cluster in doubt. We read five:

- A replica that had thrown its data away had the longest log. It could not stand, and would not vote for a shorter one.
  It now answers that it stands aside, which counts towards unanimity but not towards the majority.
- The replacement node had already been given a new id, so it no longer looked empty to a peer with an old list of
  members. The test is now "a disk that I do not know".

We also guessed that a member which had missed a split was withholding its vote. No seed that we read showed it, but it
could happen, so such a member now votes in doubt.

Seed 1002690 then found a voter that waited for a peer which had been away when it joined, and so had no address to answer
to, while the metadata group waited for both. A node now introduces itself to its silent peers. That fix
broke the one before it: a replacement that had introduced itself was no longer "a disk that I do not know" (seeds
2004733 and 2015282, `RosterTest`).

Three more holes came from reading the design again, not from a failure:

- **A twin.** A node is moved by copying its directory, and later the original starts again on the old machine, whose
  note agrees with it. So a start in doubt moves the log's position on by one, and waits until each peer has that on disk.
- **Overtaking.** An old disk serves the ranges whose peers have answered, its position passes what an absent peer
  remembers, and after another restart that peer sees nothing wrong. The position at the first start is now written
  down for each peer until it answers. The first version of that could ask again a peer that had just answered, and then
  gave up a sound disk at the next start: a review and seeds 2000570 and 2010334 found it in the same hour.
- **A replaced voter.** A replica could wait for ever for a voter that its range no longer has. It now learns the newer
  membership from whoever sends it messages.

## A range that the disk had never heard of

Seed 3012772 lost committed entries, by a hole that the first release had too. An old copy predated a whole range. Its
other replicas were vouched for and caught up, so the node stopped doubting itself. A voter that had missed everything
then stood in the forgotten range, and the node gave it a sure vote, as it does for a range whose split it has missed.

We had tied doubt to the replicas that a disk has, and the danger is in those that it lacks. Options, all reasoned:

| Option | Verdict |
|---|---|
| Never give a sure vote without a replica | A leader's crash just after a split could leave the right half down until it returned |
| Ask the candidate for the members, and need each one's word | A peer that crashed may have forgotten, as before |
| Compare the candidate's last timestamp with the time of the restart | Rests on clocks, and changes the vote request |
| **Compare range ids** | Chosen. After a start in doubt the node takes a fresh id from the metadata leader, and keeps it |

A range with a higher id was made after the restart, and cannot have been forgotten. In any other, a vote without a
replica, or from one with an empty log, is in doubt. The notes per peer became a list of all starts in doubt (`Doubts`),
which also covers a peer that the disk has forgotten. `LeaseTest` has the story.

## Tests

`OldDiskTest` has the stories, and the simulator now rolls disks back at any moment, with and without a reboot.

The extra fsync at a peer's first frame moved the simulated timing by a fraction of a millisecond, and two tests failed on
a redirect, which clients retry. `MergeFailoverTest` took "holds a lease" just before the freeze for "serves again"; it
now requires a completed write within the same 2 s. `CollectionTest` read while the replica applied its own promotion; it
now keeps checking until that replica has applied it.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

A node deletes that folder itself only if the rebuilt replicas fit neither beside it nor on another node, and every range has a sound
majority without it. A node never deletes a folder whose identity is damaged or from another cluster. Move such a folder to another disk.

| Event | What happens |
|---|---|
| A disk is empty | The node joins under a new id |
| The log, its newest file or the store is missing, or the identity is damaged. Or the log has lost its end, and the copy of it in `data/log/synced-to` does not make up for that | The node moves its data to `set-aside-N` and joins under a new id |
| A second machine runs on a copy of a node's directory | The second machine serves nothing while the original runs. Once the original is gone, the copy takes its place, unless peers find the copy to be old |
| A disk is older than peers remember, as after restoring a snapshot | The node moves its data to `set-aside-N` and joins under a new id. A peer may show this only after the node's replicas have caught up. Then `status` warns, and the node serves on until its ranges have majorities without it. Do not reboot its machine or replace its container meanwhile, or those ranges stop until their other nodes return |
| Anything meets a bad block in `data/store/history` | Only the replicas with keys in that block are damaged. The work goes on from another replica, `status` warns, and the node keeps its id. Each damaged replica is copied again once a majority of its range keeps up without it. One that can apply no more writes is copied sooner if its log grows long or its range has split, and that range pauses meanwhile. If no copy can be made, it stops its range's writes before it fills the disk. A range splits only while a majority applies its writes |
| A read, a backup, a copy or the background comparison meets damage in the store's other files. Or a restart meets it in the part of the log that the store has flushed, which is usually all but the last minute or two, or in a single sector of the rest, or in its last 2 MB, of which the node keeps a copy | The work goes on from another replica. The node logs it, `status` warns, and the node serves on. Once every range has all its replicas, and at least three, it sets its data aside and joins under a new id. Damaged nodes take turns |
| A running node meets damage in its log | It exits with status 1. Its restart meets the damage again, and the row above or below applies |
| A log file is missing, or a restart meets any other damage in the log, such as a bad file header or a file with no readable batch. Or a restart, a flush or a compaction meets damage in the store's other files | The node sets its data aside and joins under a new id. If it was running, it exits with status 1, and does this when restarted, as the systemd unit does at once |
| The disk refuses to read a file (`EIO`) | The node tries again, and takes a second refusal for damage, as above. If the first refusal stopped the node, the second try comes at its restart. So a volume that was only away costs no data. While the disk refuses writes too, the node exits at each start with the error |

A cluster of one node has no replica to copy from. Reads of a damaged key are refused, until a plain `SET` replaces it.
A write that reads such a key, as `DEL` and `INCR` do, fails, and so does `restore --replace` over it. One that meets the damage only as it is
replayed after a crash, or while its range is being copied to a new node, stops that range for good. A range that is known to be damaged is not copied.
So when `status` warns of damage there, stop the application and form
a new cluster from backups. That loses the writes since the last backup.

## The rules as they stand in 0.8.0

An empty disk is a new node. A disk that has gone back in time is the danger:

1. Nodes A and B commit a write while C is away.
2. B's disk is rolled back to a snapshot, which to B looks like a power cut.
3. A is cut off, and C returns. If B and C now elected a leader, the write would be lost.

B's disk cannot reveal the rollback, so the evidence must lie elsewhere. Each node tells its peers how far its log is on disk. It also
notes that position in `/dev/shm` before it answers. If a node's log ends before the position that a peer remembers, its disk is old.
The node then sets its data aside, and joins again as a new node.

A node may learn that its disk was old only after its replicas have caught up. It then ignores the peer that showed this, and serves on
until its ranges can spare it.

A restarted replica takes no part in its range until it knows that its disk is not old:

| The machine's note | The replica joins once |
|---|---|
| Agrees with the disk | A majority of its range confirms that they never saw the node's log go further |
| Is gone, as after a reboot, or the directory is a copy. The disk is then *in doubt* | Every voter confirms that, except voters that are lost or were shut out. Or a leader confirms that it holds its lease without this replica |

A range with only one voter has nobody to ask. If that voter is in doubt, it waits for every node that it learns of from its `--join`
list, its peers or their calls. If it learns of none, it needs the operator's word that the cluster has one node: `--single-node`.

In the story, B therefore waits for A. To spare most such waits, a node *shuts out* a peer while that peer is absent. Take nodes A to D,
each in a zone of its own:

1. A goes down. B writes to its log that it deals only with C and D. They are its *witnesses*.
2. If A returns, B first logs that it lets A back in. B goes on ignoring A until C or D has seen B's log get that far.
3. If B reboots instead, it finds the record of step 1. C and D have run all along, and confirm that B's disk is not old.
4. Had B ever let A back in, one of them would remember a position that the disk lacks. So B has committed nothing with A since
   step 1, and need not wait for it.

Until a replica in doubt has caught up, its vote counts only if every voter that it may have dealt with votes the same way. The same
rule covers an older range of which the node has no log, since the node may have forgotten that range. The code is in `range.olddisk`, and
`server/src/test/resources/stories` tells each rule as a transcript. Operations says what
an operator sees.
