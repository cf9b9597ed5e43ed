# Comparing with other stores

The figures are in docs/performance.md. This is how the comparison came to be as it is.

## One generator process for each store

A new JVM for each row needs its own warm-up, and `workload run` waits for the next five-second mark. So one process
serves all rows of a store, and Stillframe goes through it too. Loads are batched for etcd and Ignite and are not timed.
Both choices were reasoned, to fit three runs into the time that a quiet machine could be had.

## A counter for etcd

etcd has no increment. A compare-and-swap loop would manage about one success for each round trip on one key (reasoned),
which would make our ratio meaningless. A put that returns the key's write count is a counter that only adds 1, and gave
61,138 and 52,147 a second. The goal is judged against that.

## Tuning the other stores

Single trials of 7 to 26 s on an idle machine, in thousands of operations a second.

| Store | Trial | Result |
|---|---|---|
| etcd, `GOGC=300` | 512, 2,048, 4,096 and 8,192 in flight | 24, 23 to 29, 32, 26 |
| | 3 connections with 2,048, and 24 with 4,096 | 25, 29 |
| etcd, 4,096 in flight | `GOGC=1000` | 19, 26 |
| | `GOGC=off` with a limit of 6 GiB, and of 4 GiB (chosen, to match the JVMs' heaps) | 30 and 37, 30 |
| Ignite | 256, 1,024, 4,096 and 16,384 in flight | 32, 27 rising to 38 as it warmed up, 34, 36 |
| Ignite, 500,000 keys | 8 stripes; 128 stripes with 512 partitions; no WAL archive or fsync delay | 30, 30, 25 |
| | A dedicated fsync worker | It did not start |
| | The usual settings on tmpfs | 69 |
| Valkey | 4,096 and 16,384 in flight | 449 to 539, 575 |

Ignite used only half of its cores, and tmpfs doubled its speed, so the disk limits it. A synced write takes 0.29 ms here, against
0.17 where it reached 54,000. etcd nearly filled its cores, and swung between 4,000 and 59,000 from second to second with every
setting. I guessed that first touches of memory were the cause, but touching it beforehand changed nothing. Its restore does end, after about 35 s.

## Two runs that did not end

At 6d2ec5b the first full run took 534 s. The next two, on the same VM, were cut off at 700 s. I had sent their progress to a file
to be printed at the end, so it was lost. Each had used about 2,824 CPU seconds, against 3,726 for the whole run. Stillframe's part
takes about 1,450 and etcd's roughly 1,100, which points to an early step of Ignite's. That is only an inference: two runs of each of
Stillframe and Ignite alone did not hang. The script waits without a limit for its Java programs' answers.

## What went wrong in earlier runs

- **Valkey's write p99 was 1.4 to 2.0 s with no backup**, in all three quiet runs. I had assumed that 16 writing
  connections would keep each other's `WAITAOF` moving. A replica reports its fsyncs once a second, or when a client
  starts to wait, so all 16 can block together. With a connection that prompts the replicas each millisecond, p99 was
  309 ms on a machine at load 130. It was not measured again on a quiet one.
- **etcd's first three runs were lost**: I allowed each 135 s, and its restore did not end within that. The repeat had
  time for three peaks, but for only one latency run and no restore.
- **etcd and Ignite peaked at 28,000 and 35,000**, where earlier measurements had 62,000 and 54,000. The cause was not
  found. A warm-up of 20 s may be too short; the script's default is 30 s.

## Gaps that bench/operations found

All on a busy machine, one run each.

- `scan` printed 3 MB/s, because `Key.toString` called `String.format` for each unprintable byte. With `HexFormat` it
  printed 15 MB/s, in a run in which `verify` and `dump` were about half as fast as before.
- Through Redis, the default mix gave 81,000 to 109,000 a second with 24 to 384 connections, uniform keys 123,000, and
  the Java client 285,000. So the order kept on hot keys explains only a small part of the gap, and I did not build the
  write that passes a waiting read. It also has no good answer for the read when that write fails, since later writes
  may have been applied by then. The node's one network thread was its busiest by far (53% of a core, against 17%).
  Not tried: a second network thread on three cores, and handing requests for local leaders over without a socket.

## The run for 0.5.0

Commit 897a62b8, on an idle virtual machine of 32 AMD EPYC cores: `taskset -c 12-31 bench/compare --warm-up 20 --seconds 10`, once for each
of `--systems`. Version 0.4.0 ran first, with fewer rows, and then Stillframe, Valkey, etcd and Ignite. No answer was wrong.

| | etcd | Ignite | Valkey | 0.5.0 | 0.4.0 |
|---|--:|--:|--:|--:|--:|
| Peak operations/s | 26,468 | 32,353 | 624,132 | 921,363 | 845,091 |
| Through the Redis protocol | | | | 639,348 | |
| Increments/s on one key | 65,842 | 2,379 | 492,428 | 377,462 | |
| At half of its own peak: write p99, ms | 303 | 14 | 19 | 8.9 | 164 |
| The same with backups | 281 | 7,471 | 99 | 13 | 129 |
| Operations/s served meanwhile | 13,286 | 12,350 | 312,186 | 460,710 | 422,624 |
| Those backups, MB/s a node | 35.0 | 19.7 | 35.0 | 33.4 | 31.9 |
| At 80% of peak: write p99, ms | | | | 34 | |
| The same with backups of 35.0 MB/s a node | | | | 51 | |
| Unthrottled backup, MB/s | 159 | 595 | 168 | 425 | 408 |
| Restore, MB/s | 20 | 1,106 | 54 | 244 | 276 |
| Errors | 210,146 | 0 | 0 | 0 | 0 |

- Each figure is of one run of 10 s, so differences of a tenth or so say nothing.
- **0.4.0's tails are no evidence of a gain.** These machines are slow at the first touch of a page, memory was not touched beforehand as
  it was for 0.3.0, and 0.4.0 ran first. 0.5.0 also had other rows, and so more warm-up, before its own.
- [0.3.0's run](performance-of-0.3.0.md#against-other-stores), on another machine of this kind, had a peak of 1,014,000 and 504,000
  increments. The other stores' peaks are within a tenth of what they were then, so the quarter fewer increments may be real. It was not looked into.
- etcd's errors were not recorded by kind. In 0.3.0's run they were refusals of too many requests. They do not count as operations.
- During Ignite's turn the host kept the machine's cores waiting for 51 s, against 887 s of work. In the other turns it was under a second.
