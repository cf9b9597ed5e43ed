# Storage layout

This is the first store, which kept everything in RocksDB. [The store's speed](store-speed.md) tells what replaced its
`log` and `head`, and why.

## The problem

Incrementals and GC must cost what changed. The starting layout (F: `base`, a `log` in time buckets, and `head`) does
that, at the price of two lookups for a read. Layout G also copies each value into `head`. Both were built.

## F against G

`StoreBenchmark DIR 3000000 384`: 24-byte keys, 256-byte half-compressible values, 384 MiB of memory, one thread. Rates
are thousands of rows per second of the whole process's CPU, so they include flushes, compactions, the JIT and making
the data. The two ran side by side on a shared 32-core machine at a load average of 25 to 55, once. Two earlier pairs
of runs, at other sizes, agreed on writes, disk, scans and uniform reads; skewed reads tied in one. Trust the bytes
more than the rates.

| | F (kept) | G (commit 2a50386) |
|---|---|---|
| Sorted load | 229 | 174 |
| Disk after the load, MB | 503 | 940 |
| Updates, half of them zipfian | 101 | 79 |
| Written for those updates, MB | 1,319 | 2,418 |
| Fold of the load / of the updates, per row written | 130 / 52 | 103 / 41 |
| Uniform reads | 27 | 36 |
| Zipfian reads, 77% from the cache | 117 | 156 |
| `cachedLatest`, zipfian | 1,770 | 1,942 |
| As-of reads, 32 buckets | 8.0 | 7.2 |
| Scans of 50 keys, 32 buckets (thousands of scans) | 1.2 | 2.1 |
| Full export: after the load / over 32 buckets / all folded | 836 / 316 / 1,191 | 946 / 357 / 1,172 |
| Page cache emptied: uniform reads / full export | 15 / 920 | 16 / 867 |
| Bytes read (`rchar`): full / unaligned 1% incremental, MB | 552 / 7.2 | 552 / 7.2 |

Every replica applies every write, but only one serves a read. With 78% reads on three replicas, these rates give the
two layouts about the same CPU per operation (computed, not measured). F then wins on disk, on write amplification and
on restores. It keeps a little of G: deletes and values of up to 32 bytes are copied into `head`.

Missed goals: 150,000 writes/s per core (101,000, though the writer thread alone commits 200 in a median 1.0 ms), and
500 MB/s for sorted loads (91 to 143 MB/s across runs). A profile of updates put the largest share in RocksDB's skip
lists. Restores would need SST ingestion, which was not tried: it stalls other writers and is not atomic with the
applied index.

## Buckets

Equal widths would put a bulk load and the changes after it in one bucket. Closing at every 1% of the store would make
hundreds of buckets during a load. So a bucket closes by age, by size, when writes slow sharply, or when a backup is
announced, and each reason's bar doubles as buckets accumulate. The last row above is the result: 1.3%.

Buckets by arrival instead of by timestamp were only reasoned about. They need no rule for late writes, but every
replica that moved would be read in full by the next incremental.

## Wrong guesses

- **Point lookups in the fold.** They bypassed the cache, so each read its blocks anew: 9.3 GB to fold 5 million keys,
  at 48,000 keys per CPU-second. Stepping through the tables in order gives 130,000.
- **A scattered fold is still dear**, mostly, by arithmetic, for one block of `base` per key, which is read only to
  count the version that is replaced. At the 7,000 cold reads a second measured here it could not keep up, so a large
  store that is behind samples the count. That was not run at that size.
- **Exports wrote 650 MB.** Releasing a snapshot makes RocksDB rewrite bottom-level files to zero their sequence
  numbers. `bottommost_file_compaction_delay` took it to 0.
- **RocksDB would free a cleared span by itself.** Idle, it freed none of 80 MB. The store now compacts the span.

## Tuning

One run each, side by side. 8 KiB blocks made exports about 20% faster than 4 KiB ones, and were kept. A clock cache, a
hash index in blocks and huge pages made no difference beyond the noise. Write buffers a quarter the size sped the
writer up by 18% and cost about as much in total CPU.
