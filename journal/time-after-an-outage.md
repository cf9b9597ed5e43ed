# The time that clients are shown

## The problem

Up to 0.7.0 a leaseholder answered a question for "now" at once, with whatever its clock had. That failed in four ways.

| The clock showed | So that | Bugs |
|---|---|---|
| A guess, which omits an outage | "Now" was long ago | [Ages](bugs/age-counts-from-before-an-outage-and-rolls-back-too-far.md), [scans](bugs/scan-shows-keys-that-expired-in-an-outage.md), [watches](bugs/fresh-watch-fails-after-an-outage.md) |
| A time of a node that was cut off | A feed ran on past a repair | [Feeds](bugs/feed-on-cut-off-nodes-skips-writes-after-a-repair.md) |
| Its upper bound | Other nodes still stamped writes below it | [`SF.NOW`](bugs/now-runs-ahead-on-a-slow-link.md), [feeds](bugs/feed-shows-a-write-before-its-time.md) |
| A time that no disk had | A start with slow wall clocks went through it again | [Payments](bugs/payment-lands-after-now-has-passed-its-deadline.md), [feeds](bugs/feed-skips-writes-after-a-power-cut-with-slow-clocks.md) |

## The rule

Every "now" comes from leaseholders, through `Present`. A node gives a time only if it could stamp a write, only once its lower bound has passed
that time, and only once it has applied an entry that is at most a second older. An idle node seals one range for that. After a power cut the
new timeline is established only once it is a second beyond the logs. So the proof for writes covers these times too: an entry is on a majority of its
range, and the change hears one of them. The metadata group's entries [do not count](bugs/time-proved-by-the-metadata-group-comes-again.md).
If full disks stop all its ranges, the node has a range's voters [save the time](bugs/now-waits-for-a-range-that-full-disks-have-stopped.md) instead.
Right wall clocks have put that second behind them during the reboot, and nobody waits.

| Option | Verdict |
|---|---|
| Each node saves a ceiling ahead of its clock | It is on one disk, which may be the one that stays off. Every quick start would wait many seconds. Reasoned |
| Start 20 s above the logs | Ahead of right clocks, so keys expire early. Reasoned |
| Always wait those 20 s | The time is saved by no deadline, so a stuck disk breaks it. Kept only until all nodes are upgraded |
| Seal for every question | A log entry on every node for each `SF.NOW`. Reasoned |
| Seal only in feeds | Leaves `SF.NOW`. Reasoned |
| Show the lower bound, and do not wait | It can be below an acknowledged write, or a deadline that another range has shown as passed. Reasoned |
| **Stay within a second of a committed entry** | Built |

## The rough clock's other users

It is still a time that has passed, so it may show that something is over. `ArchitectureTest` lists who reads it. Those that are left were judged by reading.

| User | Now |
|---|---|
| `EXISTS` of large values, `TTL`, `run`, feeds, the times of backups, fingerprints and standbys | They ask for "now" |
| The refusal of a timestamp as `FUTURE` | Only by a node with bounds. Otherwise the request waits |
| New jobs and schedules | Refused with `UNAVAILABLE` until the metadata leader's clock is set |
| Jobs' steps, `history.max-hold`, restores' holds, schedules' runs, rounds and pruning | Wait until then |
| Garbage collection, the janitor, transactions' timeouts and recovery | A lagging clock only delays them |
| `Inquiries`, `SpanCheck` | An earlier time proves less, and they try again |
| Frames, reports, meters, `Company` | They need only a time that has passed |
| A job's elapsed time, the backup lag, the time of a cancel, the times in warnings, `ExportTrail` | Still rough until the clock is set |
| A repair's own notes of time | The ban needs no time. All after it [waits for cluster time](doubt-after-a-repair.md#time) |

## Cost

- Scans, `WATCH` of an absent key, `TTL`, feeds and `SF.NOW` stop on a node whenever its writes do. Gets go on.
- Each of them waits for the width of the leaseholder's bounds, about a round trip. A far node slows every "now" that it has a part in. We did not measure this.
- An idle node that is asked for the time logs about an entry a second, and that question takes as long as a write.
- Until all nodes are upgraded, a start after a power cut waits until 20 s have passed, by the wall clocks or since the start.

## In a mixed cluster

No entry is new. Leaseholders of 0.7.0 answer as before. The 20 s cover them only if an upgraded node leads the change.
They apply until some node [has saved a time above all that 0.7.0 can have shown](bugs/time-comes-again-when-a-start-ends-an-upgrade.md).

## Do the tests notice?

With the fix taken out, 14 of the 15 cases of `TimeAfterOutageTest` fail; the other shows that gets need no time. So do 27 of the first 30 seeds of the `time` scenario.

That scenario first wrote through a client from before the cut, and got `UNKNOWN` in seeds 78 and 90. The write had gone into a dead connection, and by
our reading the client rightly did not repeat it by a clock that was now behind. It now takes a new client.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

Nodes that have lost cluster time begin a new one only when the absent nodes can no longer write by the old one. Any of these shows that:

| Case | Requests go on |
|---|---|
| The absent nodes start, or empty nodes start at their addresses | At once |
| Every range has a leaseholder without them. After a reboot, that may take `node lost` | At once |
| `range repair` removes them | At once |
| Only one node is absent, of seven or more | After 10 s. After up to 30 s if the wall clocks show an outage of under 20 s, or one that is on probation |
| `node lost` names every absent node | About eleven minutes after the reboots |
| Most of the timeline's members are present, and share ranges | The same |

The last case needs more than a bare majority, since a rebooted node may be a copy whose original keeps time for the absent ones. For example,
four of five members that all share ranges are enough, and three are not.

The third case has a price. In a cluster of seven or more, a small group that is left alone stops after 8 s if all its ranges need one and the same node, as those of two nodes do.

### The time at a start

When all nodes start, cluster time begins at the latest time that a majority of their wall clocks have reached. If five clocks show
9:00, 12:00, 12:01, 12:02 and 15:00, that is 12:01. Cluster time never begins before the last write, or any time that a client was shown.

- Until the cluster has had cluster time after the end of an upgrade from 0.7.0 or earlier, a start after a power cut can take 20 s longer. The outage counts towards that.
- Until a majority of the clocks agree, cluster time moves up as more nodes start.
- A node that had been silent for `replication.dead-after` before the stop counts only if it starts too.
- If half or more of the other nodes stay away, and they hold no replicas, the earliest clock among the running nodes counts.
