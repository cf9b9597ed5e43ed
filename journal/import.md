# Importing a file

## The problem

A model that tried 0.6.0 as a payments team found no way to bring data in. Its own Java loop loaded a million rows in 24 s, could not
resume, and showed half the rows meanwhile. A restore has what was missing, but reads only a collection that every node can reach.

## How the rows reach the nodes

Only the last option was built. The verdicts on the others are reasoning.

| Option | Verdict |
|---|---|
| The command writes a collection, and restores it | No new code on the nodes, but it needs a place that they all see |
| Upload the file to one node, which then feeds the job | That node needs room for it, and its death loses the upload |
| The command packs parcels and sends them to each replica | It sends three times the bytes over what may be the slowest link, and must know the store's format |
| A stream to each range, packed as it arrives | A parcel that fails must be read again from its start, so the stream would need a protocol to rewind |
| **Batches in the leader's memory, loaded by the restore's own feed** | A batch can be read again, so parcels, detours through the log and the rate work unchanged. It fills one parcel from a heap of 2 GiB on |

The job is a restore in every phase but the work. There the coordinator only counts spans that nodes report. The command keeps no state:
after any failure it asks what is missing. The job ends only if the spans tile its keys and their rows add up to the file's count.

The job is found again by a sum of the rows' hashes. A hash of the file would have had to run on one thread, and would not know a second
export of the same table in another order.

A batch's rows are acknowledged before they are loaded. A call's bytes count against the budget for cargo until it is answered, and the
parcels that it causes need that same budget on the same nodes.

`--detach` leaves a process behind. The other meaning, to return once the last row is sent, would have saved a fraction of a second.

## A span that is no prefix

Manifests named a running restore by its prefix. An import of `k095` to `k304` beside a live `k094` has none. Widening it to `k` would close
live keys, and leave them out of backups. So a note now has a `span`. Version 0.6.0 ignores that field, sees no prefix, and so should refuse the
time; that follows from its code and was not run. In the log's binary checkpoints it would have misread a new flag as a prefix, so the spans come after the last
summary, where it stops reading.

## What a file means

A store of bytes must not tidy them. Dates, numbers and Unicode forms stay as they are. Spaces around an unquoted key are the one doubtful case:
a spreadsheet's are a slip, but Python's and PostgreSQL's writers do not quote real ones. They are refused until `--spaces` says which.
A deadline before 1973 is refused, since it is seconds or milliseconds and the key would vanish unnoticed.

FastCSV was chosen since it tells whether a field was quoted and on which line a row began. By default it accepts a quote that is never closed, which would
swallow the rest of the file.

## Speed

The aim was half a restore's rate. `bench/imports` loads 4 million shuffled rows of 280 bytes. The machine was busy, and the same restore varied by a quarter.

| Step | Cores: a node's, the command's | Restore, MB/s | JSON | CSV | The command's CPU-seconds a GB, JSON and CSV |
|---|---|--:|--:|--:|--:|
| First version | 2, 6 of its own | 127 | 63 | 65 | 43, 32 |
| Sort keys as numbers, hash while a row is in the cache, G1 with huge pages | The same | 158, 141 | 84, 79 | 82, 64 | 24, 18 |
| Parse CSV on all cores | 4, the nodes' 12 | 244, 235 | 119, 117 | 112, 107 | 26, 23 |
| 24 lanes instead of 12; estimate disk space beside the search for repeats. Parcels became cheaper too | The same | 249, 316 | 138, 156 | 132, 124 | 24, 23 |

- In profiles, sorting fell from a fifth of the samples to a twentieth, and collecting from 3.7 to 0.6 CPU-seconds.
- Parallel CSV was not timed by itself, since the placement changed with it. A CSV file now takes no longer to sort than JSON: 3.4 s against 3.8 s on six cores.
- A wrong guess: that twelve threads were fighting over the counters of profiled code. With either compiler alone, sorting was no faster.

So the aim is met only in the better runs. The job takes 1.15 to 1.7 times a restore's, and the rest is the time before it, 3 to 4 s. Sending while
reading would hide that for a sorted file. It would also close keys, and write rows, for a file whose last line is bad.

## Against a restore

An import takes about twice as long as a restore of the same rows, since it sends nothing until it has checked the whole file.
These are two runs of `bench/imports --keys 4000000` on a busy machine: 1.1 GB of keys and values, into three new nodes of four cores. The command
shared their cores and their disk.

| Command | MB/s | Share of the restore's rate | The command's CPU-seconds a GB |
|---|--:|--:|--:|
| `restore` | 249, 316 | | 1 |
| `import` of shuffled JSON lines | 138, 156 | 55%, 49% | 27, 22 |
| `import` of shuffled CSV | 132, 124 | 53%, 39% | 23, 23 |
