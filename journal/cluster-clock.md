# Cluster time: order without wall clocks, a leader or the metadata group

## The problems

Up to 0.3.0 a node's clock jumped forward to any later time in a peer's frame, and to the latest time that a majority of
its peers' wall clocks had reached. Scripts against real nodes showed three faults.

- **An effect without its cause.** Such a clock lags by its peers' delay. With one node 20 ms from the others but near
  the client, 15 of 49 backups held payment B without payment A, which had been acknowledged before B was sent.
- **A jump stayed for good.** Four seconds of wall clocks eight hours fast moved cluster time by eight hours. "A majority
  of its peers" can be two machines, so two wrong clocks moved a cluster of any size.
- **A suspended leader kept its lease,** since `CLOCK_MONOTONIC` stops.

## What any cure must pay

Both sides of a partition can commit writes, and a client can talk to both. So order has to rest on the clocks' rates,
and at least one side must wait longer the longer it is cut off. We use the known form: each node has bounds on one
reference time, stamps at the upper one, and reveals a write once the lower one has passed the stamp. The question is what
that reference is. Only the last option was built; the others were dropped by reasoning.

| The reference | Why not |
|---|---|
| Wall clocks with a stated error | No answer may depend on them |
| None: a write waits until every leaseholder's clock is known to have passed it | One far node or one unavailable range slows all writes |
| The metadata leader's clock | While that group is down, every write's wait grows. After half an hour, writes time out |
| A node elected by a majority of all nodes | Needs a second reconfiguration protocol, since nodes' lists of members differ, and heartbeats from 500 nodes |
| One fixed node, replaced when it dies | If that node is the far one, everyone pays. If it dies while some range is unavailable, it cannot be replaced |
| **The median of up to seven nodes' clocks** | |

A median needs no election. Whoever has measured a majority of the members can bound it, and a far, dead or wrong member
changes little. It cannot take new members or jump, so for those it is replaced by a new *timeline*.

## Why it is right

Assume that each steady clock is within 500 ppm of the true rate. Steering adds 500, so a timeline runs within 1,500 ppm
of any node's clock, and bounds widen by 1/640 at each end.

1. **One timeline.** A is revealed only when the timeline has passed its stamp. B, sent later, is stamped at or above the
   timeline.
2. **Several.** A node obeys every timeline that binds it, from the newest that it knows to be established. A timeline is
   established only after a majority of every range's voters have saved it. Every frame names its sender's timelines, and a
   lease needs frames from one of that majority. So whoever stamps a write knows the newest established timeline.
3. **Across a change.** If A was revealed by a node that did not yet know the new timeline, A is in the log of a node that
   answered the change's last round. That round's highest timestamp is the floor, which travels with the word
   "established", and B is stamped above it.

A retry, a failed condition and a refusal wait for their own log entry, which is later than whatever they tell of. A read
waits for the newest version that it shows, and a scan for its timestamp, since it hides deletes. We first meant to delay
applying instead, which would have covered them all in one place. But a node without bounds could then not apply, so
could not take a lease, and the change that would give it bounds needs leases.

**No write waits for an export.** "Now" is the leaseholders' lower bound or their last stamp, not their upper bound, and a
seal waits until the leader's own stamp reaches it. Otherwise one badly connected node would push every range's stamps
ahead through a backup.

**After most nodes restart,** they cannot know how much time has passed, while a minority that is cut off may still be
writing. Wall clocks would answer that, but may not decide the order. So they wait until every range has a majority among
them, or only one node is missing, or ten minutes have passed. By then the others' bounds are over 1.2 s wide, at which a
node stops writing. That costs availability in one case where 0.3.0 had it: a whole cluster restarts, and one range stays
without its majority. A shorter wait would make a minority stop sooner in a partition.

## Wall clocks

Members steer towards the median of their wall clocks at 500 ppm. A difference of over a second is ignored until it has
stayed the same for ten minutes. Then time jumps forward, if a majority of all nodes agree, or is steered back. A jump is a
new timeline, and writes wait for the few round trips that it takes.

A whole cluster that starts believes its wall clocks at once. The alternative was to start from the last timestamp and
catch up ten minutes later. That would shift restore points after every ordinary outage, with right clocks.

Clients never move time. A timestamp that is a little ahead waits for the clock: if it were adopted, 30,000 requests that
were each 500 ms ahead would expire four hours of history.

## The steady clock

`CLOCK_BOOTTIME` would have cured the suspension alone. But it is slewed with the wall clock, and chrony's default limit is
8.3%, more than the leases' margin of 6% and fifty times what timelines allow. So we add `BOOTTIME` minus `MONOTONIC` to
`MONOTONIC_RAW`. Timers stay on Java's clock. A client has no such clock, and needs none except in one corner: a multi-get
that is suspended between its two rounds could miss a key that was written, deleted and collected meanwhile.

A hypervisor that hides a pause breaks the assumption. Two findings then contradict each other, the later one stands, and
the timeline is replaced.

## What it costs

Three nodes on one quiet machine, by `bench/serving-cpu`, which reads the mean of the `commit_wait` stage:

| Traffic | A write takes, ms | Of which it waits for the clock |
|---|--:|--:|
| One write at a time | 0.8 | 0.05 to 0.09 |
| 57,600 operations a second | 1.6 to 3.0 | 0.01 |
| Peak | 6 to 10 | Under 0.005 |

A frame between nodes grows by 6 bytes, and the answer to a heartbeat by about 70.

Three real nodes were upgraded from 0.3.0 under one writer. None of 2,723 writes failed, and the slowest around the first timeline took 57 ms.

In the simulator, whose frames take up to 1 ms, the median node's bounds were 1.2 ms wide among 60 nodes. Among 1,000 they swung between 3 and 6 ms,
because all nodes asked at the same moment. Each now has a period of its own, which was not measured again.
Two of seven members' deaths changed nothing, and 1,000 nodes that all restarted had bounds again after 0.8 s.

In a partition, a side without a majority of the members waits 3.1 ms more for each second: 0.2 s after a minute. Its nodes
help each other a little, since their oscillators err both ways. The other side pays nothing, and healing ends the wait
within a heartbeat.

## Wrong guesses

- **One offer at a time.** A node kept only the last timeline offered to it. Two nodes that proposed at once then undid each
  other's work again and again, which seed 74 showed on the first hundred. It now keeps several.
- **Steering towards the median.** With exactly a majority of the members left, the bounds are as wide as those members'
  spread, and a slow machine could not keep up with the median. The majority side of a partition then waited over 20 ms.
  Members now head for their mean, so that the fast ones slow down too.
- **Remembering what had passed.** A node kept the highest time that it had ever taken to be past. After a partition that can
  be ahead of the timeline that replaced its own, and its next writes would not have waited. This was found by rereading the proof.
- **Concurrent starts agree.** After a power cut, two nodes that had heard different wall clocks started timelines 409 s apart. The
  earlier one won, with the later one's floor, and every write waited. Seed 32,047,877 found it. A timeline that the logs have overtaken is now replaced.
- **A start time can be sent.** On busy machines it was 1.5 s old on arrival, so a time of day restored later writes. It now starts only a
  draft, from which the members set their real clocks once they have measured it.
- **The new check would fail at once without the fix.** With timelines turned off, none of 30 seeds showed a write out of order: a clock must lag by
  more than a whole write takes. With far pairs of nodes and stepping wall clocks, 2 of 30 did, and 4 of 30 with only the wait removed. The
  comparison of leaseholders' clocks is the sharper check.
- **A tenth of a second is always steered away.** A member whose oscillator is 500 ppm off the wall clocks has no steering left,
  and drags the others. The simulator's wall clocks drift as its oscillators do, so there cluster time can walk away from them.

## The rules as they stand in 0.8.0

A write that is sent after another was answered gets the higher timestamp, whichever clients and nodes they pass.

| Part | How |
|---|---|
| Cluster time | The median of the clocks of up to seven nodes, the members of a *timeline*. It has no leader, and needs no metadata group |
| A node's bounds | It measures the members by round trips, mostly on heartbeats. So it knows cluster time within about one round trip |
| Commit wait | A write is stamped at the upper bound. No answer, read or retry reveals it until the lower bound has passed the stamp. That wait overlaps replication |
| A pause that a node's clock misses | Its upper bound would be too low. So a write is stamped only once a majority of its range have told theirs, [since it arrived](heard-stamps.md). The question is the one that confirms reads. A transaction asks it while it prepares |
| A node without bounds, or with bounds over 1.2 s wide | It takes no writes and gives no "now". It answers other reads only while it reaches half of the members. So nodes that are cut off stop within ten minutes, on which a repair relies |
| A member that restarts | Its clock is kept in `/dev/shm`, so only a reboot loses it. It also saves the time to disk every 15 s, and a start never begins below that |
| A lost member | Any node starts a new timeline. Writes are stamped above both timelines and wait for both, until a majority of every range knows the new one |
| Wall clocks | They set the time when a whole cluster starts, after a probation if nothing confirms them, and otherwise only steer it. See clocks |

Leases and timelines count on Linux's raw clock plus the time spent suspended, which no time service changes. A client
cannot move cluster time.

"Now", for a backup or a wide scan, is the highest time among leaseholders whose ranges together cover the keyspace. It
is therefore at or after every write that has been logged. If a leaseholder does not answer, it is also asked through another node. While some range
has no leaseholder, a scan asks only the leaseholders of its own span.

A leaseholder gives a time only once its lower bound has passed it, and it has applied an entry that is at most a second older. An idle
node seals a range for that. After a power cut, cluster time goes on at least a second beyond the logs. So no time comes twice.
