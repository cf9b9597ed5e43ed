# What splits and requests waited for with 1,000 nodes

In the first run of 1,000 nodes and 100,000 ranges, during a slow backup, one split took 6.3 s and one read 12 s. The
metadata leader used up to 0.87 cores. Neither stall was a lock, and both had to do with that leader.

## The read: a lookup that was dropped

The run's record had stalls of seconds in nearly every window, far more often than there were splits. In quiet windows
the slowest request often took 420, 720, 1,020, 1,330 or 1,630 ms. Those steps of 300 ms are the client's.

Placement was moving ranges between sets of nodes, so a cached route could name none of a range's present nodes. Only
the directory can end that wait. The client asked it every 300 ms, and dropped the question if any other was under way.
The slower the directory, the worse those odds, and its answers also waited for the backup's commits.

Now a client asks as soon as most members say that they have no replica, up to 16 questions at once and the rest in a
queue. The leader answers without waiting for commits. `MovedRangesTest` and `MetadataTest` fail without those changes.
That this was the 12 s read is inferred: the slowest that we reproduced took 1.5 s.

## The split: one loop for everything

A split takes several turns of the leader's control loop, which also coordinates jobs. We ran 1,000 whole nodes and
100,000 ranges in the simulator, with a backup, a fingerprint and 3,000 requests a second. A throw-away change charged
that loop twice the CPU time that its tasks really took. Sockets and other threads are not counted. Each column is one
run on a busy machine.

| The leader's loop | 0.2.0 | `0117c9b` | `6d2ec5b` |
|---|---|---|---|
| Cores under traffic | 0.19 to 0.25 | 0.10 to 0.13 | 0.07 |
| Cores while the jobs start | 0.38 to 0.49 | 0.35 | 0.39 to 0.43 |
| Cores while they crawl | 0.27 to 0.38 | 0.15 to 0.24 | 0.14 to 0.29 |
| Longest turn until then | 393 ms | 89 ms | 84 ms |
| Slowest split | 398 ms | 71 ms | 221 ms |
| A tiny full backup while 50 nodes die | 5.6 s | 6.4 s | **12.7 s** |

Pacing makes a job on so many nodes some seconds longer, and its start is hardly cheaper than it was.

| What the profile showed | Change |
|---|---|
| Estimating progress looked up every range, and built a map of them all, in one turn | One walk, and 1,024 marks |
| A job was handed out in one turn | 1,000 ranges a turn, and messages to 64 nodes a tick |
| A page of `range list` had 26,000 ranges | An eighth of that |
| Half of a quiet leader's time went to a search for better nodes that found nothing, again for each neighbour | A round remembers it |
| Up to 19,000 tasks a second, with a poll for every finished file | About 300 polls a second for each job, whatever the nodes |
| Each finished file was a commit (read from the code) | One commit every 100 ms |
| 1,000 reports a second, each copied through a JSON tree | Every 2 s at 1,000 nodes, and no tree for what is sent |

`WideDispatchTest` and `CheckpointsTest` count that work. With 24 real nodes on 6 cores and 2,400 ranges, the slowest of
127 splits beside two crawling backups took 219 ms.

Merges of seconds are copies. Placement may move one half of a fresh split, and a merge then moves it back, a replica
at a time. No request waits for that.

## Still open: a leader that cannot keep up

Charged six times its CPU time, the loop is saturated, and a split took 5.0 s with 0.2.0 and **4.8 s with `ce0547b`**
(one split each). That is the nearest that we came to the 6.3 s. Shorter turns do not help once the queue is long.

The design that should end it is a second, lower priority on that loop. A job's reports and hand-outs would wait in a
queue of their own, which runs only when nothing else does, and assignments would have to outlast that wait.

## Wrong guesses

- The first pacing put a pause of 3 s after each answer. On a slow leader, assignments then came close to their expiry,
  nodes gave up on finding it after 1 s, and the profile showed work being handed out several times over. The 3 s now
  run from the poll, and a search waits 5 s.
- Handing out in slices was cheap in key order. Once ranges were drawn at random, each slice had something for every
  node, and the loop was nearly saturated for 20 s. Both changes had passed their own tests.
- We suspected two of `RangeChanger`'s waits of 3 s, and a lock held by a store thread of low priority. We found no sign
  of either, but had no logs of that run to rule them out.
