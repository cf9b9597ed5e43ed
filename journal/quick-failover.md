# Revoking promises

**The problem.** A dead leader cost 1.4 to 2.5 s: the second of its followers' promises, an election, and the clients' timers. The aim was 300 ms for reads and 500 for writes after a kill,
and 700 ms after a freeze or a cut. Lost packets and short pauses must elect nobody, and steady serving must cost no more.

| Option | Verdict |
|---|---|
| A shorter promise, of 400 ms | No proof changes. But a lease then lapses whenever one node stalls that long, a far follower hardly holds one, and a kill costs as much as a freeze. Reasoned |
| End a promise after 120 ms of silence, with heartbeats every 30 ms | An earlier prototype: 362 to 504 ms for reads. It lapsed falsely 25 times in 12 s of packet loss, and each heartbeat stops all range loops |
| A firm first part of each promise, on which clocks may still count | It needs heartbeats well within that part, and so never holds at a distance. Reasoned |
| **The promise stays a second, and its giver may revoke it at any time** | Built. No more timers or heartbeats, and no message until a peer falls silent |

## When a node revokes

| Evidence | Why it is enough |
|---|---|
| The peer ends an established link, and a new one is refused at once | A reset alone is not: the new link then works |
| 400 ms without a frame on a busy link, or 500 on an idle one | Every frame counts, so under load the silence is known to a tick |

| Danger | Rule |
|---|---|
| The node itself stalls or is cut off, and blames everybody | Silence counts only while the node runs and hears some other peer |
| One bad link | From 150 ms before it would revoke, a node asks its other peers at each tick. One must miss the peer too, and none may hear it |
| A lossy link, or a host that keeps withholding the processor | A peer may be silent for 250 ms longer than it was at any time in the last 15 s |
| Elections overload the next node | Silences that begin within 5 s of a conviction get the whole second. A zone's nodes fall silent together |
| A heartbeat of a killed process arrives after its port has closed | It is ignored for 100 ms. Without that, one simulated kill took 980 ms |

The first build asked nobody, since an election needs a majority to have revoked anyway. But a follower stays free until its leader has probed it again, so two mistakes need not coincide. On 40 simulated nodes whose
links stalled for up to 1.5 s now and then, it revoked 256 times in 42 s. With the question, the same run has 2 in 35 s. We had looked because `ManyRangesTest` lost its metadata leader on that network.
It still did afterwards, and the cause was then [the judge of leaders](who-may-lead.md#what-went-wrong-on-the-way).

A leader that sends but hears nothing, or that some peer still hears, is replaced as slowly as before.

## Why it is safe

A follower still votes only once its promise has ended, and an ended promise still comes back in a new epoch. So this stays true: *if a majority answer in the epochs in which they acknowledged a leader,
nobody later had been elected when the questions left.* What is lost is that the leader's clock shows the same of the present. Its lease rests on heartbeats of the last second, so it now shows only
that nobody had been elected a second ago. To the leader, a revocation is a pause that its clock has missed.

These are all the uses of the promise's length, and of a lease without a question:

| Use | What it needs | Now |
|---|---|---|
| Gets, scans, "now", quiet ranges, "aborted", the metadata leader's answers, and so nodes' rights | No later leader when the request arrived | [Confirmed](confirmed-reads.md) already. An answer's validity starts from a time that is read before the question |
| A read that waits for its confirmation | The same | An answer in another epoch does not count. The read waits until the lease lapses or the leader hears of its successor, and its client asks elsewhere meanwhile |
| The gateway's reads of its own node | The same | Only in a range of one voter, which holds no promise |
| Writes, decisions, fences, closing a cluster, seals, and the look-ups of watches and loads | Nothing: each takes effect by an entry of that term, which a deposed leader cannot commit | Unchanged |
| A load that is refused, or whose rows are all there | No later leader when it arrived | **Changed,** [after a review](bugs/deposed-leader-answers-loads.md). It is confirmed |
| A fence's refusal of a sealed read, or of a watch's look-up | That the fence still stands | Unchanged. A deposed leader may refuse for up to a second after its successor has lifted it, but shows no value |
| Heard stamps | The time from any majority, whatever its epochs | Unchanged |
| Reads of sealed times, and exports | Nothing: they are the same under any leader | Unchanged |
| A leader takes a follower's word that an entry is committed (`Leadership.hearOfCommit`) | That no later term committed it | **Changed.** It waits for answers to heartbeats that left after it heard. That takes up to 150 ms, and its own term's first commit usually comes sooner |
| A leader lets a disk in doubt rejoin | No later leader once all forgotten votes are void | **Changed** in the same way, from that run's first request. Of five voters, one could have revoked 1.9 s after the reboot and won with the forgotten vote, while the old lease lasted beyond the 2.2 s |
| A new timeline is proved by leases that need no silent node | That the leaseholder knows its range's voters, once all are bound | **Changed.** With a silent node, the proof comes 1.1 s after the binding |
| Which processes a node has promises with, and whether a former run may lead | Every process that may *believe* in a promise | **Changed.** A revoked promise counts there until its time is up |
| Company | That leases end within a second of the last frame, and that those who go on held one before they bound | Unchanged. The proof allows any time between that lease and the binding |
| A restarted node waits a second before it votes | | Unchanged. It now matters only beside 0.7.1 |
| The judge of leaders, and the waits of `LeaseShedder`, `RangeChanger` and `Readiness` | Only that news has had time to spread | Unchanged |
| A hash that no other voter opposes | That the leader was not cut off when it gave up on them | Unchanged. It waits for each voter whose promise it holds, revoked or not |
| `isLeading` before the metadata leader's chores, the audit's choice of ranges, and a repair's list of served spans | Nothing: each acts any time after it asks, so rests on a commit or on the collection's log. A repair leaves a served span alone | Unchanged |
| Nodes of 0.7.1, which do all of the above by their clocks | Whole promises | Nobody revokes until the upgrade is finalized |

The first version of the timeline's rule had each node wait for fresh heartbeats inside the survey. With round trips of 300 ms the survey then outlasted its call, and
`WriteOrderTest.nodesWhoseWaitsEndAtOnceDoNotBeginThemAgain` never got a timeline. The fixed wait costs 1.1 s more of stopped writes where cluster time is lost, or jumps, while a node is silent.

## How it is checked

The `failover` scenario is a cluster with a bank, in which nodes also revoke their promises to peers that are well, and often lose touch with them. Half of the `raft` seeds revoke too.

Three checks said that two leases never overlap by the clock. They still do, except for a node within a second of a revocation that the simulator saw. Such a node is read from as a client would.
Three stories of whole promises now hold an upgrade back.

| Planted error | Caught by |
|---|---|
| A lease whose time is not up counts as confirmed | 4 of the first 6 `raft` seeds, and `LeaseTest` |
| A revoked promise comes back in its old epoch | `LeaseTest` |
| Reads go unconfirmed | 1 of 12 `failover` seeds |

No test shows a wrong answer without the timeline's wait. That would take a change of voters within the second.

These seeds all passed: 1,400 of `failover`, 10,000 of `raft`, and 30 to 160 each of `cluster`, `zones`, `outliers`, `crowded`, `addresses`, `pauses`, `outage`, `time`, `repair`, `rights` and `upgrade`.
The last seven, and 800 of `failover`, ran before nodes asked each other about a silence.

## After the revocation

In the simulator, with 400 ranges and 3,300 requests a second, the last election ended 75 to 110 ms after the revocation. Yet a freeze cost up to 1,380 ms.

| Cause | Change |
|---|---|
| Followers revoke up to a tick apart. The first one's pre-vote is ignored, and it then wins the tie against the second, but asks again only after 100 to 200 ms | It asks a rival again at once. This was reasoned, and not timed by itself |
| Candidates waited up to 60 ms | 30 ms. More ties go to the lower id, but the worst share was as before: 264 of 400 ranges, against 265 |
| A request was in flight to the frozen node, but the directory had named the successor. Its search joined the line of that healthy node, which gets ten turns a second | It is sent on at once |
| The first bulk question comes amid the elections, and the next 250 ms later | Four a second may follow after 25 ms, while requests wait |
| A coordinator sends outcomes on connections of their own. None goes to a node that answers no prepare, so they met the frozen node only after the failover, and waited 450 ms more | Each of its two clients mends its routes when the other does |
| The directory had named all successors, so no question was asked, and nothing was sent on | They are sent on anyway |

We first blamed the last on ranges that were cached without a leader. Asking about those too changed no figure, but is kept, since a kill leaves every range with a request in flight in that state.

Slowest read, put and transfer in the simulator, in ms: 75 to 110, 80 to 120 and 130 to 210 after a kill (4 runs), and 490 to 640, 510 to 660 and 540 to 700 after a freeze (8 runs).

## On real nodes

`bench/bad-node`: three nodes in zones 1.5 ms apart, 700 ranges, and the ledger's mix beside continuous backup and fulls. Each cell is the slowest read and write of one fault, in ms.

| Run | Killed | Metadata leader killed | Frozen | Cut off |
|---|--:|--:|--:|--:|
| 0.7.1, in an earlier study | 1,892; 2,490 | 1,466; 2,040 | 1,384; 1,622 | |
| Three cores a node, 15,000 a second, before the clients' changes | 651; 762 | 979; 2,294 | 692; 758 | 3,080; 6,193 |
| The same at 10,000 a second, with all changes | 1,057; 3,703 | 725; 1,130 | 1,155; 2,392 | 700; 786 |

Both runs are spoiled. Other programs ran on one node's cores, so that it gave its leases away with no fault, and the host withheld up to a fifth of the time. Thousands of requests failed in such periods.
Only the first kill and the first freeze met three sound nodes. **So no target is shown to be met on real nodes, and the kill's are missed.**

A small run, with nodes and client on three shared cores and 600 operations a second, showed when promises end. A stop of 300 ms revoked none, nor did 12 s in which all nodes lost 2% of their packets, or one without leases 5%.
After a kill the followers revoked at 238 and 306 ms, and the slowest read took 586. A flapping link, in the second run above, stalled writes only at its first absence, since that now takes the node's leases.
Write p99 was 87 ms before it, so the time back to 50 is not known.

The fault test ran once with a late, an unreachable, a lossy and a flapping node, all on three cores. Each gave its leases away and was named, and no answer was wrong. It failed all the same:
beside the first late node, a Java client refused 254 writes as `OVERLOADED`. A write took 7 s there with no fault, so the cause may be the cores. It was not traced.

**A killed process closes its sockets late.** Linux first unmaps its memory. A JVM with a touched heap of 1 GiB took 110 to 200 ms on a busy virtual machine, and one of 256 MiB 60 to 70.
So a node with a large heap is found by its silence, as a frozen one is. A helper process that shares the address space would let the sockets close first, as QEMU's asynchronous teardown does. That needs native code, and was not tried.

**Cost.** One store to a field for each frame, and two passes over the peers at each tick of 50 ms. Nothing is on a request's path.
