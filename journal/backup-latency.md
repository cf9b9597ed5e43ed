# What a backup costs writes

**Problem.** At half of the peak, the worst-window write p99 was 200 ms beside a backup and 16 ms without. The promise
is 50 ms. All runs here are three nodes of three cores, with 2 million keys. Lists are the p99 of single seconds, in
ms, which is harsher than the five-second windows of `bench/compare`.

## The 200 ms was the compiler

Second by second, the harm was all at the start of a node's *first* backup: 24, **253, 206**, 23, 46, 18. The JVM's log
(`jcmd PID VM.log what=jit+compilation=debug`) showed 72 methods "marked for deoptimization" within 0.1 s, among them
the hottest of the network, the log and Raft. All used a `ByteBuffer`, and the burst came with the first block that was
compressed. zstd calls its library through `MemorySegment`s. Compiled code assumes that no unloaded subclass exists, so
we take it that loading theirs is what discarded it.

A node now makes its native calls once as it starts (`NativeCalls`). The burst went, and the same seconds were 27, 31,
16, 87, 19. That machine was shared, and had single seconds of 46 and 74 with no backup. Any class that is first loaded
under load can still do this. The S3 client and encryption are not rehearsed, and were not examined.

## Smaller causes

| Cause | How we knew | Change |
|---|---|---|
| The network thread decoded calls, and Jackson inspects each type at its first use | About 25 classes loaded on that thread as a backup began | The control loop decodes them |
| Every slot's file filled at the same moment, so 100 MB went to the log's disk at once | A spike 2 s into a backup: 78 to 193 on the disk, even with paced writes, and 29 to 39 on tmpfs | Writes are paced, and lanes' first files differ in size |
| The adaptive throttle's usual p99 was a mean, with spikes in it | Jobs beat the floor while writes were twice as slow | It falls faster than it rises, and over 10 ms is never tolerated |
| The benchmark started commands on the load generator's cores, and deleted the last backup while measuring | `job list` alone gave 24 to 37, against 10 to 12 | Commands get spare cores, and backups are kept |

These were not measured one by one. The staggered files came after the last quiet run, below.

## Where it stands

Commit e1ec79c, an otherwise idle machine, one run each. Each cell covers ten seconds.

| Load | No backup | With backups from followers | No backup | With backups from leaders |
|---|---|---|---|---|
| Half of peak | 5 to 13 | 9 to 14, and one of 51 | 5 to 14 | 5 to 28, and one of 48 |
| 80% | 10 to 39 | 21 to 109 | 16 to 61 | 20 to 181 |
| Peak, operations/s | 977,000 | | 1,099,000 | |

The goals of 10 ms at half of the peak and **50 ms at 80% are both still missed**. At 80% the cluster is near 50 ms with
no backup. Leaders and followers again cannot be told apart: their run had the higher peak, and so the higher load.

Beside backups, a node spends about 0.22 cores on exports, 0.1 to 0.15 more on compiling their code, and 0.04 on the
control loop. Foreground threads then wait longer for a core, and a write passes through several. A run of
one backup a night would compile just as much. To reach the goals, the foreground must need fewer hand-offs between
threads, or exports need a core that it does not use, such as a replica that serves no clients.

## Wrong guesses

- We expected the disk, or sorting the memory tables. With the destination on tmpfs, the steady seconds were no better:
  11 to 64, against 13 to 36.
- Export threads in the idle scheduling class were no better either (15 to 38), and the first backup took 8 s, not 6.2.
  They stay at nice 10.
- Pacing each file's writes was meant to end the spike at 2 s, and did not: twelve paced files still began together.
- Backups seemed to save 33 to 35 MB/s a node. The last of each run had outlasted the traffic and sped up; those wholly
  beside it saved 23 to 30. `bench/compare` now leaves such a backup out.
