# Moving a lease to a node that is behind

## The problem

After a killed node came back under load, writes stalled for up to 2.3 s, well after the restart. A handover closes its range until the heir has
every entry, and gave up only after 500 ms; the balancer then tried again. The heir counted as caught up within 5,000 entries of the commit
index. With 400 ranges, a node that had missed 15 s of 12,000 writes a second lacked 450 entries in each, so it passed that test from its first
answer.

## Options

| Option | Verdict |
|---|---|
| A smaller number of entries | No number suits both a hot range and an idle one. An idle range lacks nothing, yet its new leader's first entry waits behind the node's whole backlog. Reasoned |
| The node says in its heartbeats that it is behind | It does not know what it has yet to be sent, and a slow disk or link is no backlog. Reasoned |
| Give up sooner | Still closes the range at each try, and never succeeds on a slow network. Reasoned |
| **Propose an empty entry while the range is open, and time the heir** | Chosen. It passes through the same link, log and writer as the heir's first entry will |

The heir passes if it has applied the entry within 50 ms plus four times the leader's own time, so a slow network or a slow cluster does not
stop leases moving. The range is then closed for at most 50 ms plus what the trial took. A node that is stopping skips the trial after two
failures, since a slow heir is better than a failover.

Each move costs one more entry, and takes a round longer.

## It was not enough

Three nodes of two cores, 400 ranges and 40,000 operations a second; a node is killed, and restarted 15 s later. The machine was heavily shared, so only
the two runs that ran side by side compare. There is no run without the trial on that machine, so **its gain on real processes is not measured**.

| With the trial | Longest write after the restart |
|---|--:|
| Leases move back | 3.5 s |
| `placement.balance=off`, at the same time | 0.23 s |
| Leases move back, in two other runs | 0.77 and 0.46 s |
| The same on a virtual machine of its own, on a noisy host | 2.5 s |

So moving leases back still stalls writes for seconds. In the one run that we watched, the returning node used both of its cores in full for 27 s, catching up,
compiling and collecting. Its allowance went from 16 leases to 128 in six of those seconds, and it passed the trials. That run had no long stall, so the
cause is a guess: a node that answers one entry quickly has no room for a third of the traffic. The next thing to try is to double the allowance only
while the node reports spare CPU, and not by the clock.

## Leases by evidence

That guess was half right. We sampled the returning node's threads and leases every two seconds, and found three faults.

| Fault | How we knew |
|---|---|
| The allowance doubled while the node was behind and held nothing | It went from 0 leases to 126 in six seconds, and a write took 2.5 s |
| Moves that were planned in the second after the node died waited for it, and all landed as it came back | In the simulator it got 25 at once, with an allowance of one |
| A new leaseholder first reports a load of 0, so after a failover a busy range passed for new and idle, which has no limit | Read from the code |

| Evidence that a node can take more | Verdict |
|---|---|
| Spare CPU | The compiler takes 0.6 of a core for half a minute, and the loops use whatever is free: at half of the load they used nearly as much |
| The write p99 that `status` shows | Its window is 5 s, and a node without leases has none. Reasoned |
| **The time from an entry's stamp until the node has applied it** | Chosen. A backlog, a slow disk and full cores all show, also on a follower |

`LeaseRamp` compares that with the other nodes' median, for following and leading apart. A node that was within twice the
median, or 25 ms, for two periods may have half as many leases again as it has shown to serve. With one period, a slow node
crept to 11 leases of 40 on moments when the others were slow too. The rule has no memory of restarts, so a new metadata
leader does not start it again. Its cost is that a share of 130 takes over 20 s, counted from when the node has caught up.

### A node that stays slow

On three virtual machines, one on a slow host had a write p99 of 160 ms and full cores, while the others had 23 ms and cores
to spare. All kept equal leases. So the same evidence now takes leases away (`LeaseShare`): an eighth of an even share for every five
periods at over three times the median, down to half. The ramp alone would give them back in seconds and flap, so the share
rises by a thirty-second for every 30 prompt periods. Between twice and three times the median it rests. These constants are
reasoned. On [60 machines](large-runs.md#the-run-of-050) three slow nodes went down to half a share, and stayed slow. No run has compared
the rule with its absence under the same conditions, so its own gain is not known.

Two things had to change for it. A slow leader's followers looked slow too, and could take nothing from it, so a follower is
now allowed the slowest leader's delay. And a second with under 20 entries no longer counts: by chance one had kept a node of
40 from its share of a new cluster's ranges.

## Catching up was the other half

With leases held back, writes were still slow in the seconds after the return, on the *other* nodes. Each read and sent all
that the peer had missed, as fast as the link took it: for two seconds both of its cores were full, and the log's reader had
0.4 of one. The peer could not apply that much, and read it back from its own disk.

`CatchUpPace` makes that background work under [the governor](governor.md). Its least rate is twice that of new entries. A
member is not paced if its range has no majority without it. The cost is that a busy cluster can be a replica short for
about twice as long as the node was away. We first let the least rate fall with the writes, so the backlog of a flood could take
minutes; it now also rises by 15% a second while anyone is behind. A window on entries that the peer has not applied would also work, but needs
accounts across ranges and terms, and would not spare a busy leader (reasoned).

## What each gained

Three nodes of two cores, 400 ranges and 40,000 operations a second, on a 32-core machine that ran nothing else. A node is
killed, and restarted 15 s later. The two that are left are then about 80% busy. Rows of one group ran side by side, once.

| Group | Build | Worst window's write p99 after the restart, ms | Longest write, ms |
|---|---|--:|--:|
| Three clusters on one disk | 0.4.0 | 121 | 1,384 |
| | Leases by evidence | 169 | 293 |
| | And the C2 compiler at nice 10 | 134 | 315 |
| The same, while the host withheld processor time | 0.4.0 | 336 | 831 |
| | Leases by evidence | 332 | 573 |
| | And the C2 compiler at nice 10 | 127 | 252 |
| Two clusters in memory | Leases by evidence | 52 | 144 |
| | And paced catching up | 19 | 160 |
| The same | Both | 32 | 90 |
| | Both, and the C2 compiler at nice 10 | 147 | 330 |
| One cluster on the disk, two restarts | Both | 50 and 47 | 125 and 133 |

So the evidence ends the long stalls, and the pace lowers the p99. **That is at 50 ms here, and not under it.** In the worst
window the other nodes' compilers take 0.4 of a core, presumably for the branches that a third replica brings back. A nice
compiler won once and lost once, and delayed the leases, so it was not kept. These runs took steps after one prompt period.

### An ahead-of-time cache for nodes

We recorded a node through this very scenario, made a cache of 59 MB with its classes and profiles, and ran the scenario
again at half of the load. One run each, on a busy machine:

| The returning node | Seconds until it serves | Compilers' CPU-seconds in 30 s | All CPU-seconds |
|---|--:|--:|--:|
| No cache | 6.7 | 18 | 51 |
| With it | 5.9 | 15 | 48 |

That is the best case, since the training was the same traffic. JDK 25's cache holds no compiled code, so C2 still took
0.6 of a core until the end. It was not built: each JDK and set of jars would need a training run of a whole cluster.

## A stall at the moment of a restart

A write with a stale route reached the restarted node, which knew no leader yet and kept it waiting for one: 146 ms in the simulator. A node that cannot
yet vote now sends it on at once. This may be the stall 0.9 to 1.5 s after SIGTERM that [we had not explained](graceful-restarts.md). Before that change, two
restarts under `bench/restarts` on the shared machine stalled for 168 and 90 ms, both as leases came back.

## The protocol's own share of a stall

`FailoverTest` writes 1,000 times a second to 900 ranges on nine simulated nodes in three zones. Simulated nodes have no limit on CPU and no cold
code, so these are floors.

| Event | Longest write |
|---|--:|
| A node goes silent | 1.12 s |
| The coordinator does | 1.08 s |
| The coordinator's whole zone does | 1.12 s |
| A graceful restart, until its leases are back, without the simulator's random pauses of threads | 60 ms |

We had expected the loss of the metadata leader or of a zone to add a wait of its own, and it adds none. The 2.1 and 5.8 s seen on 60 machines must come
from load: two zones taking three zones' traffic, with cold caches. That is inferred, and was not traced.
