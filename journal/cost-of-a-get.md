# What a get costs

On cold data at 57,600 operations a second, the range loop took 27 µs an operation where 0.6.0's took 16, and a node made 1.7 times the garbage.
Part of that came with [confirmed reads](confirmed-reads.md). Each get queued a wait on the first range loop, sat in three lists there, and was posted back.

## One wait for a line of gets

| Option | Verdict |
|---|---|
| Each network loop tests its own reads against the answers, and tells the range loop which followers to ask | Not built. Lapses, lost questions and ticks would have a second implementation, which the simulator would not run: it has no loop threads |
| **A loop's reads of one round, under equal leases, share one wait** | Built, as `ReadLines` |

Whether a wait is over depends only on its round and on the promises that its lease rests on. So reads that agree in both can share one, and `Confirmations` did not change.
Each read still checks its own lease when it goes on. A wrong line could delay a read, but not answer it. In a large cluster few ranges have the same followers, so lines are short and gain little.

## A get keeps what it read

A cold key is read while the lease is confirmed. At first that read only filled the cache, and the get asked the cache again. That copied the value twice. Also, the cache refuses a version if
its shard has changed since the read began, as shards do all through a flush. Such a get went to the disk a second time.

A `Glimpse` now keeps the version, if it has at most 1 KiB. While the store has the same runs, every later write is in a memtable, so only those are asked again.

## Smaller things

A check of a lease made a lambda that the compiler did not remove, about ten for each get. `Lease` now takes its source as an argument. Seeking a key in a run no longer pads a copy of it.

## Measured

Three nodes and the generator shared three cores of a busy VM, with a million keys and 128 MiB of cache each. They served 24,000 uniform gets a second on 70 connections, which is just a crowd. Each build ran once, and
the changes were measured together. The bytes are the JVM's counts. The machine grew quieter between the runs, so the times prove nothing.

| For each get | Bytes before | After | µs before | After |
|---|--:|--:|--:|--:|
| Network loops | 2,668 | 1,924 | 53 | 49 |
| Range loops | 1,271 | 1,129 | 30 | 26 |
| Lookups | 592 | 498 | 18 | 17 |
| All threads | 5,028 | 4,016 | | |

Beginning and ending waits fell from 3.0% of a node's CPU samples to 1.7%. Context switches did not fall: 0.66 for each get before, and 0.78 after.
With 22% puts, at 9,000 a second and so with no crowd, the network loops went from 2,668 bytes to 2,298 and the lookups from 934 to 685. The range loops went from 2,651 to 2,837, in twice as many turns.

## What is left

- **We expected the waits to be most of what gets cost the range loop. They were an eighth.** The rest is questions and answers: their packets, frames and turns. That goes with the number of rounds, not of gets, so only fewer
  rounds would cut it, at the price of latency.
- A question is already read on the range loop's thread, and answered in the same turn. What delays it is that loop's rest. Avoiding that takes a thread that wakes for every frame, which was not tried.
- In the network loops and lookups, the largest garbage is the answer's frame and the value, at 8% and 7% of the node's. Nothing else has over 3.3%.
