# A way back from an upgrade

**Problem.** One start of 0.7.1 was final: it raised the directory's format, and the last node's report turned every new form on.
A backup was no way back either, since the first one after an upgrade from 0.6.0 made 0.6.0 refuse the whole collection.
A payments team cannot try a release on those terms.

**Now** a release writes nothing that the one before would misread until the upgrade is *finalized*, by a command or after a day.
`environment.Feature` lists what waits.

## Finalizing without a race

A node can go back at any moment, and the previous release cannot be changed. It refuses only two things: an identity file of a later
format, and a peer whose hello has no format in common with its own.

| Option | Why not, or why |
|---|---|
| Commit the new release once all nodes report it, as before | A node can go back between its report and the commit, and then runs 0.7.1 beside new entries |
| The same, and nodes that know of the commit refuse old peers | A node that has not heard yet takes a new entry from its leader, and passes it on, or goes back with it in its log. Links would need a new greeting too |
| Each node first fences its directory, and undoes that if the attempt fails | Undoing needs proof that no leader can still commit. A repair breaks that proof, since it can rebuild the rows from before the commit. A leader of 0.7.1 would never tell anyone to undo |
| **Each node first fences its directory, for good** | Chosen. No feature is on while any directory opens on 0.7.1 |

The fence is a step of its own between the two releases' numbers. So it travels in the view that every node already saves, a repair
carries it along, and a leader of 0.7.1 passes it on unawares. It needed no call and no table. A node raises its identity's format before it
saves that step, and reports the step that it has saved.

The price is a state between the two: if a node fails after the fence is committed and before it has saved it, the others cannot go back and the features stay off.
So the leader first asks every node for a fresh report. Liveness alone would not do, because a node counts as live for seconds after its
end, which is just when it is on its way back. What is left is one commit and one report.

A finalized node still refuses the hello of 0.7.1, for a replaced node or an old copy of a disk. It lets in a caller that is removed or
gives no id, or a lost node of 0.7.1 could never learn of its removal.

## The day

The first design was a row with the time at which all nodes were upgraded. But a leader of 0.7.1 does not clear it, so a cluster that went back
for a week would have been finalized at once at its second try. It also put an irreversible step on wall clocks.

Instead the leader counts on its own monotonic clock, and starts again when a node reports 0.7.1. A new leader starts from the shortest
uptime, since going back takes a restart. Every error makes the day longer.

## The hold

People give a hold early, when the metadata leader may still run 0.7.1 and can store nothing new. So the node that is called saves it in a
file which 0.7.1 leaves alone, and reports it. The first upgraded leader copies it into a row. No upgrade is finalized without that node's fresh report.

## Dropping 0.6.0 and 0.7.0

Running beside them took 64 checks in 44 files, and kept six wrong answers open. Their hellos are now refused. The readers all stay.

A cluster may come from them with all nodes stopped, and its nodes then write 0.7.1's forms at once. That is unsafe beside a node of 0.7.1
whose own upgrade has not ended, since that one still has older peers. Refusing such a directory would have stranded a cluster with one
dead node. So it opens, and its node deals only with its own release until every member has run that.

Two wrong guesses:

- We took the switch for the log's parity for dead code. Nine tests of damage need logs without parity, as older releases left them, so it stays without its condition.
- We meant to delete the writer of collections without a log. Tests make such collections with it, so it stays for them. No cluster uses it.

## Checks

| Check | Result |
|---|---|
| `faults.way_back` from the real 0.7.1, under transfers and continuous backup | Passed, in six minutes on four busy cores. All of about 4,000 acknowledged transfers were whole, also in three restores |
| Once, on real nodes: a repair and a standby in an unfinalized cluster, and then the way back | 0.7.1 read every key, verified the backups and promoted the standby |
| Once, on real nodes: straight from 0.7.0, first rolling and then with all nodes stopped | The rolled node named the step to take. The stopped cluster opened, went to 0.7.1 and back, and finalized |
| 500 seeds of the simulator's `upgrade`, in which nodes go back at random | All passed. The first 300 took 566 nodes back, and had 163 answers to a finalization amid faults |
| Planted: features on without waiting for the fence; features on from the start | Caught by `UpgradeTest`; and by the simulator |

The simulator's old nodes run the new code, so it sees new names and fields on the wire, but nothing inside JSON or on a disk. Only the real
nodes show those. The way back costs a report three more fields, and a request nothing.

## Two releases to come from

0.8.1 must take over from 0.8.0 and from 0.7.1, node by node. One fence above both would not do: the step of that fence is above 0.8.0's, so it would turn 0.8.0's features on
while a node might still go back to 0.7.1. So finalizing climbs each release's fence in turn, and a row says how far it is meant to go. If a repair loses that row halfway,
the cluster stands at 0.8.0 with a way back to that, which is safe.

A hold names the release that the cluster would finalize next, as it does in 0.8.0. So one that was given under 0.8.0 on the way from 0.7.1 still holds, and a used one does not.
Identity format 7 marks a probation, so the new fence is 8.
