# Does a node leak?

## The problem

In a 30-minute run with a 4 GB heap and `--memory 3GiB`, resident memory was still rising by 20 MiB a minute at the end.
The node had 2.0 GiB outside its heap, and `malloc` gave back 0.4 GiB of that when asked.

## A run in which every cache is full within a minute

Three nodes had a 1 GiB heap, `--memory 256MiB`, a million keys and a retention of 3 s. They served 80,000 operations a
second for eleven minutes, 57% of them writes, with scans, multi-gets and reads of the past. Beside that ran full and
incremental backups back to back, splits, merges, lease moves, short Redis connections and scrapes of `/metrics`. Each
node had its own setting of the allocator. One run; the table gives anonymous resident memory, which leaves out the heap.

| MiB after | 1 min | 3 min | 5 min | 7.7 min | 11 min |
|---|---|---|---|---|---|
| glibc's defaults | 361 | 384 | 399 | 409 | 412 |
| **`MALLOC_ARENA_MAX=2`** | 307 | 325 | 330 | 335 | 335 |
| `-XX:TrimNativeHeapInterval=5000` | 310 | 325 | 321 | 330 | 328 |

Open files stayed at about 190, and threads at about 70.

- **No native leak.** async-profiler recorded every `malloc` and `free` for a minute: 11 million calls, for 19 GiB. Of
  each of the first three quarters, 2 MB or less was still held at the end. Nearly all of that was the JIT's output and
  the collector's tables. RocksDB held 0.1 MB.
- **The rise was RocksDB's cache, and the allocator.** That run gave RocksDB 1.5 GiB, and Java takes about 0.2 GiB beside
  it. With the 0.4 GiB that `malloc` kept, this accounts for the 2.0 GiB. The cache fills slowly, since few reads reach the base.
- **One small leak in the heap.** Class histograms showed 224 range logs on a node with about 53 replicas. The log kept
  an empty one for every range that was merged away, and wrote its state again each time round the disk. It now forgets them.

We kept two arenas. Trimming saves as much, but holds an arena's lock while it calls the kernel for every free chunk,
which a reader would wait for (reasoned, not measured).

## What still grows

A node keeps a tombstone for each range that has left it, so that a late message cannot bring the range back. For a range
that only moved, it also keeps its term and vote. By the objects' sizes that is 80 or 600 bytes a range.

**It is not bounded.** A node that has seen 100,000 ranges leave holds 8 to 60 MB for them. The options, all only reasoned:

| Option | Trouble |
|---|---|
| Drop them by age or count | A deposed leader that wakes from a long freeze offers its old state, in which this node is a voter. Without the tombstone the node takes it, and the two are a majority that serves stale reads and accepts writes. Nothing bounds such a freeze |
| Keep one timestamp for all that were dropped, and refuse older copies | A node can hear of its removal from the directory without having reached that entry's time, so safety would rest on clocks |
| Keep them only on disk | The range loop cannot wait for a read, and the term and vote, which are most of the bytes, live in the log's index |
| Hand them to the directory | Looks sound, and is not built |

In that design a node drops a tombstone once the directory has committed that generation or a later one, and saves only the
highest id dropped. For a lower id with no replica it never votes, and takes a copy only after the directory has
confirmed the offer's generation. That changes who may vote, where a mistake loses data and earlier ones showed in one seed
of tens of thousands. It needs the simulator to run with a limit of two or three tombstones, and a full campaign.

## Thirty minutes, by version

At `5672f5b` (0.2.0) a node's memory was level at 5.4 GiB for the last nine minutes, and three windows' write p99 was over 50 ms:
455 and 145 ms in backups, and 100 ms outside them. At `6d2ec5b` it was 5,491, 5,520, 5,555 and 5,585 MiB in the last four periods of three
minutes. No longer run has shown where that ends.
