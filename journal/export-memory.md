# An export that stays off the heap, and asks less

## The problem

At [real size](tail-of-0.8.0.md#at-real-size), the worst window of writes came as a full began, on nodes whose 1 GiB heaps were short and whose collectors worked on the old generation.
A throttled export also cost 8 CPU-seconds a GB, against a roofline of 2 for [two readings](cheaper-exports.md#the-roofline-with-two-readings). Reading the code showed what it kept on the heap for seconds:

| What | On a 1 GiB heap |
|---|---|
| Four lanes each filled a file of 8 MiB, in turn, though one lane is ten times as fast as the rate | Up to 32 MiB, and the files being stored. Spare parts were weak, so each collection of the old generation threw them away, and new ones were promoted again |
| Each lane, and each lane that this node confirmed for, kept a window of every run | Four times what one lane needs |
| Index pages that a scan had passed stayed for 3 to 6 s, and spare windows were dropped every 3 s | Both were promoted, and then died |

## Method

Three nodes with heaps of 1 GiB held 0.7 GB, with 12% overwritten, and read their stores directly. They backed up to a folder on the same disk at 40 MiB/s a node.
All three shared two to four cores of a full machine, where zstd took over three times as long as on a quiet one. So counts mean more than times. Each figure is of the third and fourth full after a start, in one
start of each build. A change's gain is that of its own threads or stacks.

## What each change gained

| Change | Measure, for a GB | Before | After |
|---|---|--:|--:|
| A file's parts are direct buffers, from a pool of a sixteenth of the heap's size | Heap that lives for seconds, MiB a node (calculated) | 32 to 64 | 0 |
| A page that adds to a file goes before pages that would begin one, so a throttled job fills one file at a time | Files being filled | 4 | 1 |
| Consecutive pages are confirmed together, from 3 MiB on | Wake-ups of the jobs' loop | 12,800, 11,600 | 9,200, 8,900 |
| The same. The second replica opens its runs once for four pages | Thread switches of the export's threads | 45,100, 42,900 | 36,600, 34,300 |
| Spare windows stay while anything scans, and a passed index page goes at once | Garbage of windows, MB | 49 | 10 |
| On ext4 and XFS, large files of a folder are written directly. A slice needs no sync | Thread switches of the writers | 8,400, 8,200 | 5,800, 5,700 |
| The same | Syncs on the log's disk (calculated) | 1,400 | 200 |
| All | Garbage of the export's threads, MB | 304 | 223 |
| All | CPU-seconds of the three processes | 32.9, 25.7 | 24.9, 19.1 |

**The last row proves nothing.** zstd and LZ4, which did not change, were also a quarter cheaper in the second profile. About 6 of those seconds are what idle nodes use.

Confirming pages together had [lost once](cheaper-exports.md#confirming-pages-together-ce3b6608-removed). That trial compared whole processes on a noisy machine, with stretches of two pages.

A file's age now counts from its first page, not from when its lane began to wait. Otherwise the lanes that wait their turn would cut small files.

## On twelve cores

Three nodes with 4 GiB heaps had twelve cores to themselves, and had just restored 2 GB, which they read directly. The rest of the machine had a load of 130, and zstd took 1.1 CPU-seconds a GB, against the roofline's 0.45.
One start of each build, with its fulls in this order, in CPU-seconds a GB:

| | Before | After | The jobs' loop | The writers |
|---|--:|--:|---|---|
| The first, unthrottled | 13.4 | 13.7 | 1.2 to 1.1 | 0.75 to 0.67 |
| The second | 10.5 | 8.4 | 1.0 to 0.8 | 0.77 to 0.57 |
| At 40 MiB/s a node | 15.7 | 14.6 | 2.9 to 2.1 | 1.1 to 0.85 |

**The aim of 5 is missed here, and the gain in CPU is about a tenth.** The throttled 14.6 is made of:

| Part | CPU-seconds a GB |
|---|--:|
| The export's threads. Direct reads are about a quarter, zstd a sixth, and LZ4 a twelfth | 5.0 |
| What the nodes use while idle, for the 17 s that it took | 3.2 to 4.1 |
| The jobs' loop: about 1,000 pages, in code that runs too seldom to be compiled well | 2.1 |
| Compilers | 1.7 |
| Writing, and waking the network loops to ask whether they keep up | 1.6 |

The idle share overlaps the last three. So a throttled figure counts time as much as bytes. A quiet machine should about halve the rest, which was not measured.

## Wrong guesses

- **That the first full loads much code.** A log of classes showed 800, but 600 came from the trial's own first look at the metrics page. Only the two native calls that this change adds are now rehearsed at a node's start.
- **That asking which file system a folder is on is cheap.** It reads all mounts, and took a quarter of what direct writes saved. The answer is now kept for each device.

## Not done

| Option | Why not |
|---|---|
| Reads of over 128 KiB. Reading is the largest part, at a quarter of the export threads' time | A get waits behind such a read on the disk |
| Larger pages at a low rate | A second's bytes would no longer stay within 10% of the rate |
| Direct writes to shares | Each would be a round trip, and some refuse to cut a file's padding off |
