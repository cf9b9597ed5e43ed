# Copying a replica as files

**Problem.** A copy sent rows. The receiver decoded each on its range loop, hashed it into a memtable, sorted and
compressed it, and later rewrote it. A rebuild cost 12 CPU-seconds a GB where sending the files would cost 0.6, and left
the node in a slower layout than its peers'. The goal was 2. **It is missed.**

## Options

| Option | Result |
|---|---|
| Pack each layer into new segments on the sender (f536a86) | The receiver only writes files. It is what remains for rows that interleave |
| Also send a segment unchanged if the span has three quarters of it (7a50ae1) | Halves the copy threads' time. Every checksum is checked on the way, or a copy would spread damage |
| A layer for every run with a quarter of the span (those two commits) | Lost. A load by several clients leaves runs whose keys interleave, so the receiver stacked them and compacted them again: 0.72 to 0.85 GB written for each GB, and 2.3 to 3.8 CPU-seconds in compactions |
| One layer for the oldest runs that hold 85%, and one for the rest (5d0618a) | Chosen. 0.53 GB written, which is the files once, and 0.4 CPU-seconds in compactions |
| One layer for everything (reasoned) | No file could go unchanged beside recent writes, and the next incremental would read the whole replica |
| Files for small ranges too (reasoned) | Thousands of tiny files, and a frozen memtable for each. Under 4 MiB a layer goes as rows |

## Measured

`bench/bulk-costs`, one run each, in CPU-seconds for a GB of keys and values, over all three nodes. The machine was
shared, with a load average of 45 to 120, which about doubles every figure, and 1.4 to 2 GB is too little to spread the
cost of compiling. Compare the rows with each other, and not with the goal.

| | All | Compilers | Copy threads | Range loops | Writer and compactions | GB written |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0, after a load, twice | 30.5, 27.1 | Not recorded | 4.4 in one | 4.7, 3.7 | 12.4, 13.1 | 1.19, 1.49 |
| After a load: mostly packed | 14.6 | 4.9 | 4.2 | 3.6 | 0.4 | 0.53 |
| After a restore: mostly unchanged | 9.0 | 3.7 | 2.0 | 3.2 | Under 0.2 | 0.51 |

The 0.3.0 runs had no limit on memory and did not subtract what idle nodes use; the threads' columns never do. On a
machine of its own, with a layer for each large run, a rebuild after a load took 12.3, of which 4.2 was compiling.

What is left is mostly transport. Parts travel as peer messages, so the range loops copy each about six times and do the
socket calls. Connections on other threads, and buffers that go from the file to the socket, are the next step.

## Beside traffic

A sender keeps the old 64 MiB a second as its least rate, and the governor gives it more. A receiver now has a pace too.
**That a rebuild keeps p99 under 50 ms is not shown.** In the one run, at 20,000 operations a second on the overloaded
machine, the windows' write p99 was 175, 76, 52 and 45 ms, against 17 to 39 before it. The first window also held the start
of a new load generator, and the new node was compiling.

## What went wrong

The first version lost versions in 3.4% of the simulator's seeds; the 110 seeds run before it was merged had all passed.
A parcel's interval ends at a key's edge, but a copied file's ends among a key's versions, and `Interval.span` left that
key out. So a file with one hot key seemed not to meet the clear before it, was put beneath that, and vanished. And a file
that went on with the key of the one before overlapped nothing, and was put in the oldest run, beneath its own earlier
versions (89b99b3). The model test had copied into an empty store, where a real receiver always clears first.

## Off the range loop, in 0.5.0

A profile of a rebuild of 2.8 GB, on a shared machine with a load of 50, in CPU-seconds for a GB over all three nodes:

| Threads | Before | After | Change |
|---|--:|--:|---|
| Range loops | 3.3 | 1.3 | The links for copies have a loop of their own (8c199b97). A link moves there with its first frame, so no message changed |
| That loop | | 1.3 | |
| Writing the files | 0.9 | 0.4 | [Direct writes](restore-speed.md#from-s3-in-050), with one sync for a file and not one for each 2 MiB |
| Reading and packing | 1.4 | 0.9 | None, so this shows how the machine differed |
| Compilers | 3.6 | 3.2 | A fixed cost, mostly of the new process |
| All | 11.9 | 9.1 | |

The move saves no CPU. It is for the writes, which waited behind each part's socket calls on the loop that replicates them.
The bytes themselves now cost about 3, and the rest is compiling and what idle nodes use. Each part is still copied five times
in Java. Sending from the file would avoid that, but could not check the checksums on the way, and does not work with TLS.

That rebuild sent most files unchanged. `bench/bulk-costs` on the same machine gave 9.2 for such a one, and 13.3 and 15.9 after its
load, where most are packed and the receiver spent 1.6 to 1.9 on compactions, which were not traced. So the goal of 2 is missed by far.
**What the new loop gains for the writes' p99 was not measured:** the one comparison on a quiet machine ran out of its time.

## A layer for each large run, again

The first attempt lost because the receiver stacked the layers and compacted them. So this one (d773e2c5) also let each file sink to the lowest
run that it could lie in. Every run whose files could mostly go unchanged was a layer by itself. One run each of `bench/bulk-costs --steps rebuild`,
after a load of 2 GB, on a machine with a load of 100, in CPU-seconds for a GB:

| | All, less what idle nodes use | Compilers | Copy threads | Range loops | Links | Compactions |
|---|--:|--:|--:|--:|--:|--:|
| Two layers | 17.5 | 7.0 | 4.2 | 3.0 | 1.6 | 1.2 |
| A layer for each large run | 15.6 | 6.9 | 4.4 | 3.6 | 1.8 | 1.7 |

No thread saved anything, so the first column's difference is noise, and the change was taken back. Probably each run had too little of a range
for a file to go unchanged; that was not checked, nor was an aged store. **The goal of 2 is still missed.** At this size compiling alone is
above it, so showing it needs tens of GB.

## Larger parts, later in 0.7.0

A copy sends one part and waits for its answer, and each wakes about eight threads in turn. Parts of files now have up to 2 MiB while the governor
does not hold the copy back (81ff4a1b), and a peer's large frame is read straight into its array (9d4d64a0). The two were not measured apart.

`bench/restores --steps rebuild`, with 5 GB that had just been restored, so that files went unchanged. A quiet machine, one run each, in CPU-seconds a GB.
These include what idle nodes use, and the benchmark's calls of `status`.

| | All | Compilers | Links | Copy threads | Range loops | MB/s |
|---|--:|--:|--:|--:|--:|--:|
| c4ead162 | 5.8 | 1.85 | 1.26 | 1.14 | 0.84 | 539 |
| After | 4.5 | 1.19 | 1.02 | 0.92 | 0.68 | 602 |

An aged store was tried at last: 2.8 GB, and then writes to 30% as many keys, on the shared machine. The idea was to send an oldest run that has half of the span
unchanged, beneath two packed layers (ce157749).

| | All | Copy threads | The receiver's compactions, until 8 s after | GB written |
|---|--:|--:|--:|--:|
| Two layers | 9.6 | 2.85 | 0.39 | 0.71 |
| The oldest run by itself | 10.1 | 1.67 | 1.04 | 0.77 |

The machine was about a tenth slower in the second run. So half of the sender's saving moved to the receiver, and the total showed no gain. It was taken back.

**The goal of 2 is still missed.** Each part is still put in four new arrays, and copied seven times in Java. [Parcels](restore-speed.md#what-each-change-gained) show what avoiding that saves.
A copy's part may be sent again while its first frame is still queued, and fields follow its bytes, so reusing its memory needs another message.
