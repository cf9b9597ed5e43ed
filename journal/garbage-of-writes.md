# The garbage of a write and of an export

**An export makes a quarter of the garbage that it did, and the store's writer three quarters. The range loop lost under a tenth.** The aim was half of each. No stored or wire byte changed. Latency was not measured here.

## The problem

Beside a full, a node collected 1.7 times as often as 0.6.0, and had allocation stalls of up to 30 ms. In one node's profile at 33,000 operations a second, the export made 27% of all garbage, and the range loop and the writer 18% each.

## Method

Three nodes with heaps of 1 GiB held 1.2 million keys in 192 ranges, in memory-backed files. They served 12,000 operations a second of the payments mix on uniform keys, beside a full at 2.5 MiB/s a node.
Totals are JFR's `ThreadAllocationStatistics` over 20 s, after a minute of traffic. Places are from its allocation samples, without each thread's first.

Each column is one run on an overloaded machine. The first had stalls of 5 s, which may have inflated it by some percent. Pages are smaller at this rate than at a real one, so what a page costs counts for more.

| Bytes an operation, on three nodes | Before | First changes | All changes | Those, with compact headers and `InlineSmallCode=1000` |
|---|--:|--:|--:|--:|
| Export | 3,484 | 1,844 | **912** | 919 |
| Store writer | 2,771 | 2,095 | **2,061** | 1,913 |
| Range loop | 3,179 | 2,934 | 2,199 | 2,199 |
| Flush | 431 | 385 | 375 | 381 |
| Network loop | 2,744 | 2,637 | 2,126 | 1,983 |
| All threads | 15,680 | 12,701 | **10,364** | 10,087 |

The last two columns also have the changes to the gets' confirmations (862cedc3 and 33a7f3fe). The loops' second fall is theirs.

## The changes

"Before" is from the profile at 33,000 a second, in the same unit.

| Source | Before | Change |
|---|--:|---|
| Read-ahead windows | 1,637 | A window counts its holders, and its array is used again after the last. Arrays have 16 lengths. 914 became 23 in the runs above |
| Compressed blocks | 887 | A section compresses and encrypts into buffers of its own. A file copies that into parts of 64 KiB, which later files reuse |
| A buffer for expanded blocks, for each run and page | 691 | A bulk scan borrows it. 1,559 became 26 above |
| The engine's write batch | 233 | One array of the right size, where a flush doubled a buffer to megabytes, copied it and replaced it. 66 are left |
| A label for each stage of each sampled write | 190 | The series are looked up once |
| Objects for each task: a second `Applied`, a `TransactionApplier`, a new entry in `ReceiptMemory`, and decoding a cold write once more to name its keys | About 300 | Made only when needed |
| Iterators over lists of one, and lists that grew from nothing | About 350 | Indexed loops, and lists of the expected size. With little inlining, and lists of several classes, the compiler keeps the iterators |

Spare windows take up to a quarter of the read-ahead's memory again, and go within 6 s of the last scan. Spare parts are held weakly.

## Why reuse is safe

- Scans share windows, and most of the store's own are never closed. So an array is reused only when it is neither kept nor held, and an unclosed scan just leaves it to the collector.
  Taking a window out of the cache for one scan was not built: an unclosed scan would have lost it for the next. Were a window overwritten, its blocks would fail their checksums, as a planted error in `SharedBuffersTest` showed.
- A file's parts are reused only after a destination has stored them and returned. Both destinations read them on the caller's thread. Those of a failed or abandoned file are not reused.

## Wrong guesses

- **That windows have one length.** The first version (ebedb551) reused only arrays of over half the full size, and saved a tenth of the windows' bytes. A window ends with its range, and a young run has little of each range.
- **That the compiler's flags cause the small objects.** More inlining and compact headers together saved 3% in all.

## What is left

- The writer's profile is flat. Beyond the value's copy (12%) and the memtable (7%), no place has 5%. Halving it takes applying a write straight from its entry's bytes, with no command, outcome or version objects.
- A replicated value is copied three times on the range loop: into a frame, out of the socket, and into an entry. That is a fifth of the loop's bytes. The rest is an object or two for each Raft message.
- A third of the writer's Java samples are in sessions and receipts, probably cache misses. We saw nothing in `Replica.flush`, `tick` or `publish` worth 1% of a node's CPU, and left them alone.
- Each page of an export still grows its own pack buffer: 330 bytes an operation here, and 56 at the higher rate.
