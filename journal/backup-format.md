# The backup format

All figures are from a 32-core AMD EPYC VM with one ext4 disk, shared with other builds (load average 8 to 17). The same loop varied up to threefold between runs, so the later comparisons interleave their variants and give the median and the best of 41 rounds, in logical MB per second of thread CPU time.

## The problem

A backup is written by many nodes, in pieces that may end inside one key's history, by attempts that may die or wake up late. It is read in arbitrary key slices, across up to 200 incrementals, by nodes with a 256 MiB heap. `docs/backup-format.md` has the result.

## Whole files from memory (reasoned, not measured)

A file is built in memory, to about 8 MiB, and stored with one call. Streaming with multipart uploads would allow larger files, but a retry would have to read the store again, and dead uploads would need their own cleaning. The price is many files: about 2.5 million for 40 TB that compresses by half, five times the most that was tested.

My first version had one piece to a file. That was wrong: a node's ranges are not adjacent, so each small range would have cost a file and an fsync. A file is now a run of self-contained sections.

## The list of files is itself a data file

A JSON list in the manifest would have to be parsed whole by `backup list` and by every node for every backup in a chain. Instead the manifest is under 1 KB and points to a catalog in the data format, keyed by where each piece ends. It gets checksums, encryption and seeking with no new code, and a restore slice is only a span of keys.

With 500,000 files, the catalog took 0.8 s to write and has 27.8 MB. Cutting it into 29,412 slices took 1.8 s (both on the in-memory destination, one run). Finding one key's file takes two reads.

## Compression

50,000 versions with 24-byte keys. "Binary" values are 128 random bytes and 128 zeros; "JSON" values are made-up payment records.

| 64 KiB blocks | Binary: median, best | Size | JSON: median, best | Size |
|---|---|---|---|---|
| zstd -1 alone | 560, 928 | 0.508 | 423, 634 | 0.436 |
| zstd 1 alone | 411, 642 | 0.506 | 361, 524 | 0.283 |
| zstd 1 alone, context reused | 460, 733 | 0.506 | 389, 583 | 0.283 |
| Writer, always level 1 (an earlier run) | 326, 525 | 0.508 | 415, 433 | 0.284 |
| **Writer, choosing by trial** | 390, 647 | 0.510 | 281, 402 | 0.284 |
| The same, encrypted | 370, 602 | 0.511 | 271, 382 | 0.284 |

I expected level 1 to reach the goal of 600 MB/s, and it did not. Level -1 does, but makes JSON half as large again. So every 32nd block is compressed both ways, and the quick level is used while it costs under 3%. The goal is met only for binary values, and only in the best rounds. Reusing a zstd context would add about 12%, but the writer would then hold native memory and need closing on every path. Contexts have since been pooled, and [the trial has more levels](backup-speed.md#less-cpu-for-each-byte).

In a single earlier run on binary values, level 3 gave 358 MB/s against level 1's 590, for 0.6% less. Blocks of 16, 64 and 256 KiB gave sizes of 0.515, 0.506 and 0.502. 64 KiB was chosen because a merge holds a block for each backup. A larger value gets a block of its own, whose key is in the index, so it is loaded only when its turn comes: 200 incrementals, each with a 4 MiB value for the same key, restore in a 64 MiB heap (`LargeCollectionTest`).

Reading one full backup ran at 930 and 1,306 MB/s, and fingerprinting it at 431 and 583 MB/s (medians of two runs, plain and encrypted; that the encrypted one was faster shows the noise).

## Not disturbing the log

Four threads wrote 8 MiB files as fast as they could, while another synced 4 KiB of a preallocated file every millisecond. Three rounds of up to 2 s:

| Writers | Their MB/s | The other fsync: p50, ms | p99, ms | Left in the page cache |
|---|---|---|---|---|
| None | | 0.34–0.36 | 0.9–1.2 | |
| One fsync at the end | 1,192–1,709 | 0.44–0.52 | 13.3–17.1 | The whole file |
| **A sync each MiB, then `POSIX_FADV_DONTNEED`** | 1,233–1,414 | 0.9–1.7 | 2.5–3.3 | Nothing |

The median gets worse and the tail five times better, and the tail is what the product promises. `O_DIRECT` was not tried: it needs aligned buffers, and not every shared file system has it.

## Checksums and encryption (reasoned)

Blocks have a CRC-32C, and only tails have a SHA-256, so a partial read is checked without hashing all data. Against deliberate change, only encryption protects. Each section's key comes from the file's name and a salt from `SecureRandom`, not from the injected generator, whose seed may repeat. Chunks are 16 KiB so that the JIT reaches its AES intrinsics early; other sizes were not measured.

## What the tests found

Truncating every file at every length showed that a manifest without its last newline was accepted. No data was at risk, but it is now refused.

## Files and rules that only writers need

- A catalog's name tells its backup's time if the manifest is damaged and there is no log. Before 0.6.0 it was `RANDOM.catalog`.
- `data/ID/started` marks a running job. With `identity/probe-*`, a node of the owner tries whether it can write, or a copier whether its two places are one. With `conditional-writes`, writers test that a bucket will not replace a file.
- `workers/NAME.orders` and `workers/NAME.report` hold a worker's tasks, and its heartbeat and answers, in the form of a merge's files below.
- `holds/ID.loan.hold` has `format` 2 and `id`, so that 0.7.1 deletes nothing. `damage/ID.lost-writes` exists because 0.7.0 led chains on from such backups.
- Writers delete all but the newest 32 to 64 entries of the log. A deleter lists `holds/` after it has read the entry that it follows.
- Over 128 KiB, every second start in `ranges` is left out until it fits.
- A piece's CRC in an export is the one that a second replica confirmed, so it also shows an error from before the section's own checksums.
- A fingerprint that 0.7.0 recorded during a rollback also counts the keys under `replaced` that had expired since `first` - 1.

Three kinds of file go with a merged full. Each has a manifest's first two lines, with `format` 1, `key_id` and `value`. That is JSON in base64, and with a
key it is sealed under the file's name. A reader needs none of them.

| File | Value | Meaning |
|---|---|---|
| `data/ID/proved` | `{catalog_sha256}`, the `tail_sha256` of the catalog | The full has been compared with its cluster. Prune nothing on its word without this |
| `merges/AS_OF-KEY_ID.plan` | The id, the chain, and the first key of each slice | A merge has begun. `KEY_ID` is `plain` without a key |
| `data/ID/slice-N` | The slice's pieces | That slice is done |
