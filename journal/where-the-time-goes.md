# Where the main job's time goes

## The question

Written before any machine was borrowed. At Larkspur's size (60 nodes, 200 GB, 14,000 ranges, 1,150,000 operations a second), is a full backup, an incremental or
a restore held back by busy machines, by a long tail of late ones, or by waiting, and how far is each from what the machines allow? One machine cannot show a tail among
sixty, and no release since 0.5.0 has run with 200 GB, nor any restored them in a measured run. A cluster of seven small machines first tries the scripts.

## The run

Release 0.7.1 (8174c7b4), once. Sixty virtual machines of six cores had a heap of 6 GiB and `--memory 8GiB` each, beside 56 generators and 20 SeaweedFS machines of three
cores. They held 200 GB in 14,000 ranges, and served the payments mix at a skew of 0.9. The steps are those of [Scale](../docs/scale.md#repeating-the-runs), and the figures come from
`bench/usage tail`, which samples every two seconds, and from the account that each node logs of its export. It cost 154 core-hours, and the trial 2.5.

None of 155 million requests failed, no answer was wrong, and the restored cluster had the source's fingerprint, over 720,660,848 keys.

These machines are shared. Their network is a tunnel that takes 1.2 cores of each at this load, the median one lost 0.4 cores to its host, and two lost nearly four.
With 200 GB the data fits in memory, so this run shows nothing of cold reads.

![Latency and throughput of 60 nodes](larkspur-0.7.1.svg)

## The table

Times count from the command. The long tail is the time from 90% of the nodes to the last.

| | A full beside traffic | An incremental beside traffic | A restore of both into new nodes |
|---|---|---|---|
| Keys and values | 200 GB | 6.6 GB | 201 GB |
| **It took** | **111 s** | **8 s** | **70 s** |
| **The limit** | **26 s** | **1 s** | **18 s** |
| How that was counted | A node uploads 1.59 GB. With all sixty at once and no traffic, `curl` got 62 MB/s in the median. The CPU's roofline allows 3 s | 57 MB at that rate | A node receives 5.1 GB. The fastest `curl` got 283 MB/s. The disk allows 3.4 s, and the CPU 1 s |
| Until data moved | 5 s | About 2 s | **15 s** |
| Half of the nodes had finished | 90 s | 5 s | 49 s |
| 90% had | 98 s | 7 s | 61 s |
| The last had | 106 s | 7 s | 65 s |
| Long tail | 8 s, and then 5 s to publish | Under 2 s | 4 s, and then 5 s to open. **Most of the tail lies before the 90%:** the mean rate was under a tenth of its peak from 54 s on |
| Until 90%: computing, of six cores | 3.3. The node's process had 2.0, of which exports and uploads had 0.2 | 3.4 | 1.4. The process had 0.8 |
| Sending | 26 MB/s, of which about 17 were the backup | 20 MB/s | 56 MB/s, and 84 received. Between 18 and 36 s, about 175 were written |
| On disk | 27% of the time, against 24% with no backup | 26% | 9% |
| Waiting, by the nodes' own account of the whole job | **66% for the throttle, 23% with nothing left to read,** 7% for the store, 1% for a slot | 42% for the throttle, 29% with nothing left, 12% for the store, 8% for a slot | Restores keep no such account. The first 15 s are planning, splitting into 14,000 ranges and fencing, which we did not time apart |
| Why the last were last | **More work at the least rate.** They read 3.5 to 3.8 GB at a steady 37 MB/s, on sound machines. Nodes without leases read at 70 to 80 MB/s, and ran out of work after about 60 s | No cause stands out | **Waiting for a few senders.** After 52 s about five nodes still sent, at 30 to 115 MB/s. Two of them were the machines that lost three cores |

| Requests, ms | Write: typical | Write: slowest 1% | Read: typical | Read: slowest 1% |
|---|--:|--:|--:|--:|
| The limit: a program that only sends and syncs, in two windows just after the load | 17 | 574, 624 | 8 | 305, 319 |
| No backup, in the first 15 s of timed traffic | 48 to 67 | 510 to 1,942 | 38 to 54 | 449 to 1,884 |
| The full's first 35 s | 44 to 51 | 444 to **2,007** | 35 to 40 | 360 to 1,958 |
| The rest of the full | 35 to 42 | 134 to 350 | 29 to 34 | 96 to 250 |
| The incremental | 37 | 143 | 30 | 102 |
| Afterwards, with transfers as a fifth of the writes, and no backup | 57 to 65 | **7,242 to 10,027** | 37 to 39 | 180 to 305 |

Each range is over five-second windows. Beside the full, a node's slowest 1% of writes took 129 ms: 49 to arrive, 23 for the leader's sync, 23 more for a follower's, 20 to be applied,
6 in pacing, 5 in the queue and 4 for the reply.

## What it says

1. **The backup mostly waits, and on purpose.** It is four times its limit because the throttle holds it at its least rate whenever p99 is over 10 ms, which here is always. Making exports
   cheaper would gain nothing at this size.
2. **A quarter of the full is lost to uneven pace.** All nodes together read 48 MB/s each until the quick ones ran dry, and that pace would have ended it at 78 s. The quick nodes can take only ranges that they
   hold. Late in a job, the nodes that are left could be given the rate that the idle ones no longer use.
3. **A restore is 3.9 times its limit, and the machines idle for over half of it.** Twenty seconds go before the first byte and after the last, and about twenty to a few late senders. Both are matters of
   coordination: load while splitting, and let an idle replica take over a late extent. The first of those does not grow with the data, but with the ranges.
4. **The requests' tail cannot be judged here.** The floor's own p99 was twelve times the promise, though it ran while the load's compactions may have been going on. Two things do show. A typical read takes
   four times the floor's, and a write two to three times. And for the first minute of traffic p99 reached 2 s, with or without the backup. Nodes said about every four seconds that they were short of CPU and gave their leases
   away, so a few starved machines are the likely cause. We did not trace it.
5. **The hard case is hot accounts.** With Larkspur's real mix, 557,000 of 22.8 million requests were refused as overloaded, a charge took 1.2 s in the median, and the longest stall was 20 s. Plain writes of other
   keys kept a p99 of about 360 ms. No three-node benchmark shows this, since one account's share of the traffic grows with the cluster, and its queue drains one round trip at a time. That cause is a guess.

So, in order: transfers on hot accounts, slow nodes that keep getting leases, the restore's start and its late senders, and then the full's uneven end. The main number needs [three quiet nodes](../docs/performance.md#the-main-job-at-real-size).

## Mistakes

- The period without a backup began too soon after the load, and lay in the cluster's bad first minute. So this run cannot say what the backup adds.
- `bench/usage` then took both directions from one interface, which changed between samples on the store's machines. Their network figures were useless, and it now takes each direction's greatest.
- We first took a node's disk writes as the end of its part of a restore. That named the metadata group's voters as the last, since they write to the end.
