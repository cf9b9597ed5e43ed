# A restarted node counts the ranges that it has yet to replay

## The problem

A node replays all its ranges at once, and votes, answers and retires replicas meanwhile. The right half of a split that the store had not flushed has a
log, but no replica until its parent gets to the split. Code that took "no replica" for "no data" caused four bugs:
[two ranges deleted](bugs/split-merge-and-kill-deletes-two-ranges.md), [a lost election](bugs/old-disk-outvotes-a-node-that-is-replaying-a-split.md),
and timestamps that went back ([one](bugs/write-is-stamped-below-an-earlier-one-after-a-split.md), [two](bugs/write-during-replay-is-stamped-below-confirmed-ones.md)).

| Option | Verdict, by reasoning |
|---|---|
| Replay everything before speaking to anyone | One slow or damaged range would keep the whole node out. A follower that merely lags would still delete a frozen range |
| Flush at each split | A split would wait for three disks, and directories that 0.7.0 left would still be at risk |
| Open a hollow replica for each such log | Its span is unknown until the split is read, and would overlap its parent's |
| **List such ranges at the start, as *unborn*** | Chosen: `LogReplay` |

A split is saved as committed before its right half logs anything. So once every replica has applied what it knew to be committed at the start, or has lost
its data, no more ranges can be born. The rest are then given up, and are copied. Their logs still count for votes and time.

| Question | What an unborn range does |
|---|---|
| Votes | Refuses a shorter log as a voter with data does |
| Doubt about the disk | Keeps it alive. One that was given up is doubted when it gets a replica. Until that has caught up, [every restart is in doubt too](bugs/restart-ends-the-doubt-about-an-unborn-range.md) |
| Cluster time | Gives its last timestamp and its members to the survey |
| Copies | Asks for none during the replay. The simulator showed a copy arriving just after the birth, and erasing the new replica |
| Repair | No replica of the node counts as at rest, and the range's id counts as used |

## Who may erase a replica

| Caller | Its proof that the keys live on |
|---|---|
| Retirement after a removal | A later descriptor, which the remaining members committed. For [keys that were split off](bugs/returning-node-deletes-the-last-copy.md), also the directory's word or a voter's copy |
| Retirement after a merge | The same, and no replica on its left here that could still apply the merge |
| A copy, for the replicas in its way | The sender's state, which holds those keys or has split them off |
| A damaged or starved replica | The leader's offer of a copy |
| The comparison of replicas | A majority that agrees, one of which has just taken the lease |
| `range repair` | None: the operator accepts a loss, which is reported |
| A missing right range or parcel | There was none. Now it is an offer of a state from past the entry |

A replica in the last case is *stranded*. It keeps its keys, logs entries and votes. Twice a second it tries the entry again, and asks its leader for a copy
or gives its lease away. Treating it as damaged would have needed less code. But a node that was away during a restore lacks parcels by design, and would
have been reported for a bad disk. The request is the `NeedsCopy` that every release knows.

## Cost

A stranded replica asks for its copy up to half a second later. Frozen replicas, doubts about a disk and `range repair` wait for the replay.

## The simulator's count of copies

Without the fixes, 36 of 100 seeds of the `replay` scenario fail, 28 of them for vanished copies.

That check first demanded that a key never has fewer copies than replicas, less the lost disks. That holds only where replicas cannot move.
In one seed a follower missed a split, was removed from the left half, and so lost its outdated keys of the right half, which a majority had.
With spare nodes, the check therefore demands a majority.

The count then found [a replica that was erased needlessly](bugs/newborn-replica-is-erased-for-a-needless-copy.md).

## On real processes

The fault test's `long-outage`, `remove` and `paused-command` ran together three times, with four nodes.

| Cores | Retention | Result |
|--:|--:|---|
| 3 | 60 s | Failed: clients of healthy nodes got errors, also with no fault. Those that it printed were [refusals of the Java client's own backlog](bugs/a-clients-own-transactions-are-refused-too-soon.md) |
| 13 | 60 s | Failed: the outage took 68 s, so the next incremental was refused, and the checker could not place later writes |
| 18 | 180 s | Passed, with each fault once |

So `long-outage` demands the longer retention. On 0.7.0, `paused-command` fails for its own reason. The other two were not run there.
