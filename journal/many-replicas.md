# Many replicas on a node

**The problem.** With 50,000 replicas a node, which is a million ranges on 60 nodes, the loss of a zone stalled the other two for tens of seconds. The aim: no error, a slowest request
under 3 s, and normal service within 5 s. With no fault, a write p99 under 50 ms beside a full, and a lag under 5 s.

A profile showed that, without any fault, a third of the range loop went to two walks over all replicas. One plain look at each of 50,000 took about 12 ms, since every one misses the cache.

## The walks

| Walk | Share of the range loop before | Now |
|---|--:|---|
| The listing for each report, and the gauges, warnings and digest behind it | 21%, and half of the control loop | A replica enters itself in a queue when its leader, lease, shape or lagging members change, and at every 16th request. 256 others are listed in turn |
| `Mending` and `Stalls`: three walks, twice a second | 14% | A set of the ailing |
| One wait for each lease, to confirm "now" or a round's survey | 10% beside continuous backup | One for each *distinct* lease, of which a node has a few |
| Waking replicas when a peer comes or goes, and ticking all that are awake | 25% after a loss | Slices of 512. Followers of other leaders are left alone |
| Flushes, the review of peers, the search for damage and for expired values, the judge's shedding of leases, a round's survey | Small, but 12 ms at a time | Slices of 512, a millisecond apart |
| The search for a range to seal for a `Time` request | 16% after a loss, in the first study | The 64 nearest |
| Each step of the audit, four times a second | 5% of the jobs' loop | One lease, from the leaders in key order |
| The directory's list of a node's replicas, in the answer to every report while ranges split or move | | At most every 0.4 ms for each replica |

Why-slow and top keys have no such walk. The cluster's fence goes to every range, but only as it is raised or lifted.

`ReplicaVisitsTest` counts the replicas that a node looks at in each step of the simulator, through a loss, a lost majority and a handover. It found the timeline's survey and the audit's start.

**Still whole.** The survey for a new timeline is one walk, no longer three: its proof rests on one moment. So is the look for a hub, which only a node without company takes. "Now" for a wide scan
goes through all replicas, in slices and off the range loop. A start and a repair walk all. On the metadata leader's jobs loop, so do the start and end of a job, and `SampleCollector` every 2 s for each 8,000 ranges.

## Campaigns

| Option | Result |
|---|---|
| A fixed number a second, as the first prototype had | Too many for a busy node, and too few for an idle one. Reasoned |
| Pace only the waking of replicas | A restart, a leader that stands aside and a lost majority start campaigns in other ways. Reasoned |
| **A window of 256, asked at the election timeout** | Chosen. It follows the loop's speed, and a replica in line needs no ticks. Ranges with requests go first. Nodes sweep from different places, so that most ranges get one candidate |

It only delays standing, and never a vote, so no rule of safety changes. The window and the slices are knobs, which seeds cut to 2 and 4.

## What else grew with the ranges

- **Seals and new terms were compared** like writes: six messages for an entry that leaves the hash as it was. A confirmed replica now skips that, and a tick starts at most 256 comparisons.
- **A round's survey had 500 ms,** after which all of a node's ranges counted as changed. That made the next round later still. The time now grows with the node's leases.
- **An export asked the node's loop whether each range was sealed,** though nearly all were. It waited for that over half of its time. It now reads the replica's view first.
- **The governor counted only bytes,** so a full of tiny ranges ran unthrottled. A page that ends early now counts as 128 KiB. That makes such a full over twice as long while requests are slow. Rounds and jobs with a deadline are exempt.

## Wrong guesses

- Listing every replica that had been ticked or had had one request still took 7% of the loop, and 20% after a loss, since sparse traffic touches thousands of ranges a second.
- With that mended, the listing after a loss still took 13%, when elections needed it most: every leader has a lagging member then. A listing now takes 2,048 replicas at most, and rests six times as long as it took.
- A node's load was the sum of its ranges', each rounded. It is now counted as a whole.

## Figures

Three nodes with heaps of 3 GiB on twelve shared cores, one range loop each, zones 1.5 ms apart, 100,000 keys in 50,000 ranges, and 10,000 operations a second of the ledger at a skew of 0.9.
Each column is one run, on a virtual machine whose other cores were full. The first two ran with the profiler on, so the columns do not show each change's gain alone.

| | Before | Sets, slices and the window | With the bounded listing, and the export's changes |
|---|--:|--:|--:|
| Stolen time | 5.3% | 2.0% | 1.2% |
| Write p99 of the median second: alone; beside a full, ms | 4,588; 6,849 | 73; 152 | 60; **91** |
| That full, s | 34 | 24 | 57 |
| Lag of continuous backup, s | Over 37 | 7 to 12 | 1.8 to 4.7, read once a second |
| A zone is killed: failed requests; the slowest, s | 9,451; 15.6 | 69; 6.8 | 0; 2.7 |
| Back to about the p99 from before, s | Never | 15 | 5 |

**The p99 misses 50 ms,** with no backup too: each range loop is over half busy, and what is left in its profile is flat. In the last run, 41 requests were refused in the first 17 s of traffic, while the nodes' code was cold.
In the simulator, where work takes no time, 5,900 elections end 0.4 s after they begin. So the rest of a real failover is the processor's.

Two more runs had [revoked promises](quick-failover.md) too:

| Operations a second | 10,000, with the kill during a full | 5,000, with the kill during rounds |
|---|--:|--:|
| Write p99 of the median second: alone; beside a full; beside rounds, ms | Not measured; 41; not measured | 26; 43; 50 |
| Lag of continuous backup, s | | 1.3 to 4.2 |
| A zone is killed: failed requests; the slowest, s | 0; **3.5** | 0; 2.2 |
| Back to about the p99 from before, s | **6** | 5 |
| It returns: failed requests; the slowest; all ranges whole, s | | 0; 0.9; 21 |

So at 10,000 the aims of 3 s and 5 s were met in one run of two, and that of 50 ms in the other. A node learns that requests wait for a range only when a client's search gets to it. Telling it of all
blocked keys at once might shorten the slowest request, and was not tried.

## The size of a range

At the old default, 40 TB made 75,000 to 150,000 ranges. `range.auto-size` now doubles whenever the data would fill 10,000 ranges, up to 4 GiB.

| Option | Why not, or why |
|---|---|
| Work it out from the directory in each round | A new leader has heard of few ranges, and would split all the others |
| A field of its own in the settings' row | A restore would cut 160,000 slices before the new cluster had any data |
| **A setting that the leader raises** | Chosen. Nodes, backups and restores already pass settings on. It is raised only after the upgrade is final |

The size below which ranges merge does not grow. Otherwise a large cluster's upgrade would merge most of its ranges, and copy half of its data for that. A restore of an earlier release's backup, and an import,
still begin at 512 MiB. No cluster of 5 TB has run: the test reports a false size.
