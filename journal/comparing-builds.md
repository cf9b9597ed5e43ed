# Comparing builds at real size

## The problem

The main number nearly tripled between 0.6.0 and 0.7.1, and comparing two builds was too dear to do often. One figure of one build took 9 to 13 minutes. Under two of
those were traffic; the rest loaded 77 million keys. Nothing recorded what the machine did meanwhile, so a slow window could be the host's.

## Options

| Way | Verdict |
|---|---|
| Less data, or skip the first full | No. The first full after a load was the worst case: 69 to 167 ms at half size |
| Load once, and restart each build on the data | Kept for trials, as `--keep`, and labelled `restarted`. Caches and compiled code are then a restart's, and an older build may not open a newer one's data |
| Import or restore the data | Not built. It leaves other files than writes do, and `restored` already measures that |
| Load at once on all cores | Not built. Spare cores would finish the compactions that the first full is meant to meet |
| **Load at once, each node on as many cores as it is measured on; freeze; measure in turn** | Chosen. A frozen node keeps its backlog, caches and compiled code |

Freezing ends all leases. So every cluster stays frozen for at least ten seconds, also the first in turn, and the warm-up of 30 s follows. After it the leases were even, such as 7, 7 and 8.
The price is disk: about 40 GB for each build.

The load now keeps 8,192 writes in flight, as `bench/compare` does, in place of 2,048. Its gain was not measured. Nor has a comparison been timed at real size yet: by the sum of
its parts, two builds need one load and 200 s for each round.

One generator cannot serve all builds: 0.6.0 speaks protocol 1, and later generators only 2. It gets its own, and the table says so.

## Two faults of the old script

- `backup create` and other commands started their JVMs on any core, the nodes' too, just as the full began. They now run on other cores.
- The full began at any point of a window. It now begins at a window's edge.

So new figures are to be compared with each other, and not with published ones.

## The probes

A sleeper on each core wakes every 10 ms, and a sync follows a pause of 20 ms. At 5 ms a sleeper took 1.2% of its core on a busy virtual machine, so the period was doubled.
The syncs took 2.3% of a core that no node uses. A planted real-time process that started Python and spun for 150 ms showed as a wake-up 287 ms late.

They told something at once. With 8 million keys on nodes of three cores, write p99 was 400 to 1,100 ms, while the sync's p99 was under 12 ms and no wake-up was over 4 ms late.
The nodes took 127 µs an operation, which is 7.3 of their 9 cores: that machine was too slow for the rate, and had not stalled. That run took 154 s, of which the load had 87. A restart on its data took 14 s.

## A wrong guess

Three frozen nodes once died together, which looked like a node's answer to a long pause. But the shell that had started the benchmark had just exited, and a stopped `sleep`
in their place got `SIGHUP`. Under `setsid nohup` it did not recur. The script now gives a dead node's status and log.

## The peak

`bench/compare` gave each store a fixed number of requests in flight, and a closed loop only gives that number divided by the latency. It now doubles the number, at most three
times, while the store gains 3% and refuses nothing. The figure is from a further run, and the table shows the number. In a check on single cores, Stillframe went from 4,096 to 16,384
and Valkey from 16,384 to 131,072. The code was still being compiled then, so those rates mean nothing.
