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
