# Switchover

## The problem

A planned failover meant stopping the applications, taking an incremental and promoting. Scripted, that paused writes for 6 to 9 s, of which the
incremental took 3 to 6. Nothing kept the old source from taking writes again, and the way back was a full copy.

## How the last writes get there

| Option | Result |
|---|---|
| Through the collection, with no pauses between the steps | A prototype took 1.9 s for one round through a bucket, and 0.45 to 0.8 s through a folder |
| A lasting link between the clusters | Not built. They would need each other's addresses and certificates, for a minute's use a year |
| The command follows a change feed and loads what comes, under one token | The prototype, at 0.2 to 0.8 s. But a load that a frozen node sends late puts an older value over a newer one |
| **The command relays in passes, each with a token of its own and one row for each key** | No load can undo another, so pages need no order, and any node can take any. The last token is raised before the pause |

A pass reads as a feed does, but waits for no rate: a low `export.rate` would otherwise be the clients' pause.

## Who decides

The source's metadata group commits "moved". Before that a pause ends by itself after 5 s, or with the leader's term. The first sketch had the standby
commit "prepared" beforehand, as in two-phase commit. That is not needed: the source keeps its keys until the standby has opened, so the standby may
give a relay up at any time, and a repeat relays again from the closed source. It saves a round trip in the pause, and a state in which the standby is stuck.

The price is that a standby which dies between its last load and its opening leaves both clusters closed. The source cannot know whether it had opened.

## The fence

| Option | Verdict |
|---|---|
| A flag in the settings, which nodes check at the door | No log entries. But a node that has not heard serves on, and a retry would be refused before its receipt is seen |
| A restore's fence | It drains transactions, and comes after receipts. But no standby's job can stand beneath it, and lifting it breaks history, so an aborted switchover would end every feed |
| **A fence of the cluster's, beside those of jobs** | Like the gate, it shuts out only clients. Once lifted it leaves only its token |

A request pays nothing for it until the first switchover. From then on each range has two or three more entries in a list that every request walks, and one more for each return.

## Writes whose answers were lost

A client may make a write in the successor only once no attempt can have landed in the source, **or ever will**. The second half was easy to miss: the source
opens again with the way back, seconds later, and an attempt may be on its way for 18 s.

| Option | Verdict |
|---|---|
| Relay the receipts too | They are in the ranges' states, not in their keys, and their times are the source's |
| Let no cluster open within 30 s of closing | `job promote` and `reopen` would wait too |
| Refuse attempts from before the opening, at the leader | One that is checked before the opening is applied can be logged after it |
| **A closed range gives each write a receipt, "turned away"** | Decided in the log. It needs a second token, since a pause that ends must leave none |

A transaction that a part turns away logs that as its decision, at the anchor, where an earlier attempt's receipt would be. Two paths
[missed this](bugs/closed-look-up-passes-for-a-receipt.md). A write that follows one which was turned away is turned away too. One gap in order is left, and is
only reasoned: a write whose every attempt was lost, and whose retry reaches the source after it has opened again, can pass the write before it.

## The client

A paused client sends one probe, and holds all else. Retries at the usual pace would be ten times the traffic, and each write among them a log entry.
Meanwhile it connects to the successor and fetches routes. On the move, every operation is copied to the new cluster at once, in order. One whose outcome
is unknown holds its place there until the source has answered. Waiting for all of those first would have been simpler, but one dead node would then stop the whole client.

The standby is paused too, from before the source's pause, and has the users by then. So a client that comes early waits, and is not refused.

## Versions

They do not survive, and may even fall: a key that the successor never wrote has its old version again after the way back. That exposed two things.

- A load skipped any row that the range already had. A key that went from x to y and back to x in the successor so kept its old version, and a stale `putIfVersion`
  succeeded. Now only rows that were loaded behind the present fence are skipped.
- The load generator took a changed version for a wrong answer, 635 times in its first run.

## Measurements

`bench/drill switchover`, with 700 ranges, the ledger mix, eight clients and continuous backup, in memory. **Both clusters shared nine cores,** and the clients and the
command three more, on a virtual machine whose other cores were overloaded. At 30,000 operations a second the source's hot accounts fell behind before any switchover, so the target's 57,600 was not tried.

| Run | Pauses, in seconds | Requests that failed |
|---|---|---|
| 24,000 a second, skew 0.99, opening in four walks | 3.24, 1.38, 1.17, 0.57, 0.74, 0.73 | 4,830, all around the first two |
| 24,000 a second, skew 0.9, opening with one entry | 1.76, 0.78, 1.59, 0.28, 0.34, 0.29, 0.29, 0.24, 0.42, 0.33 | 1,741 `OVERLOADED`, none after the first two |
| 18,000 a second, the standby 70 ms from the clients and the command | 0.75, 0.91, 0.53, 0.90, 0.73, 1.82, 1.86 | 139 around the first two, and about 20,000 from the fifth on |

The second run had no wrong answer, and equalled the clients' record. The third ran out of time before its checks. From its fifth switchover on everything was several times
slower, at both sites and between switchovers too. The machine's load had risen, but the cause was not established.

**Opening.** The first version lifted the birth, the job's fence, the gate and the pause in four walks of 64 ranges at a time. That took 0.35 to 0.85 s warm, and 2.5 s cold. One
entry for all four, in up to 1,024 ranges at once, takes 0.10 to 0.13 s warm. A warm pause is now about 0.10 s of pausing, 0.07 of relaying, 0.01 of committing and 0.12 of opening.
The two pauses over 1.5 s each include about 0.7 s between the last range's opening and the command's hearing of it, behind the clients' backlog.

**A cold standby** had never run the code that serves requests, and was several times slower for about ten seconds. It now [warms up](warm-standby.md).

## The errors at 70 ms

The third run was repeated on the same shared cores, with each process's CPU sampled and the errors counted in each window. The later switches were then the best: of seven, the last four had no error.

| Suspect | Finding |
|---|---|
| Something grows with each switch, such as the fences or the loans | No. The serving cluster took about 4 cores after the second switch and after the seventh |
| The distance | Not by itself. Errors came at the near site too, also before any switch, whenever the cores were short. Reads then stayed quick while the write p99 was seconds, which is the hot accounts' lines |
| The client's rule for those lines | Yes. It judged by the pace of the 1.5 s after a pause, and refused transfers that would have ended in time. It now makes no early refusal for half a timeout, like the rule for nodes |
| A storm of retries while only some ranges are paused or open | [Yes](bugs/overloaded-source-cannot-be-paused.md) |
| The disk | Probably the cause of the first run's 20,000. The six nodes shared 8 GB of memory as their disk, and each keeps up to 1 GB of log and 256 MB of ballast. The repeat, which had about 5 GB of it, was refused its eighth switch for a nearly full disk. That would slow both sites, and between switches too. The first run's error codes were not kept, so it is not proved |

Distance does set a limit, which is reasoned. One client's debits and credits of one account take turns, at a round trip each. So from 70 ms away it can make about 25 transfers a second on one account, with or without a switchover.
At 57,600 operations a second, the hottest account gets about that many from each of eight clients. Use more clients there.

In that repeat the pauses were 0.9 to 2.0 s. The last pass took 0.4 to 0.9 s of them, since it carries all that was written during the pass before it and the raising of its token. That raising now takes all ranges at once.
