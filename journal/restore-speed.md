# A restore that writes each copy once

## The problem

Restoring 560 MB into three new nodes of three cores took 5.8 s on a quiet machine. On a shared one it took 49 CPU
seconds and wrote 5.3 GB: each replica zeroed new log files, logged the rows, hashed them into a memory table, sorted
them and wrote a run. The profile was flat: the JIT compilers 29%, the store's writer 15%, the network thread 12%,
flushes 11%, the control loop 9%, the range loop 8%. Reading the backup was 6%. No single fix would have helped.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Keep the log's entries, and apply them straight to segments | Every replica still expands and compresses every row, and writes it two or three times |
| Put finished segments in the log | Two or three writes again, and megabytes in front of other ranges' entries and fsyncs |
| Each replica builds its files from the backup | Three times the work and the reads from S3. A replica that was down needs a backup that may be gone |
| **One node packs a file and sends it to every member; the log gets its name** | Chosen (4bd3b98). [docs/storage.md](../docs/storage.md#parcels) describes it |

Four things had to be decided for it:

- **Timestamps.** A file is packed before its entry has one. Choosing it in advance would put rows below a sealed
  timestamp, and the comparison of replicas relies on that never happening. So rows are stored with 0, and stamped as
  their block is expanded.
- **All members, or a majority?** With a majority, a replica that was down would have to discard the whole range and
  be copied, and could not lead meanwhile. So a range with a member missing uses the log, which erasing needs anyway.
  A node of the older release refuses the call, so the same rule makes a rolling upgrade safe.
- **Where the file lies among the layers.** It must become durable together with the applied index, so it rides on the
  open memory table, just beneath its rows. A table that already has a row in its span is frozen first.
- **At most once.** A repeated entry would find its file taken on every replica, and all would ask for a copy. So a
  leader proposes only a file that it holds and has not proposed.

## What else changed

| Change | Effect |
|---|---|
| No wait for leases to spread, when every node already has the range | That wait took 0.5 and 1.0 s in two timelines |
| Backups are read in place, with reused zstd contexts | The packing threads fell from 28% to 18% of the profile. With 16-byte values, 28 CPU seconds became 16 (one run each) |
| 12 lanes a node in place of 8 | 2.8 GB took 6.2 and 5.6 s against 6.9 and 7.4, on a shared machine |
| Parts of 2 or 4 MiB in place of 1 | No difference beyond the noise, so not kept |

## Before and after

Three new nodes with three cores each on a quiet machine, from the command's start to its end, with the fingerprint
checked every time. Medians of three, and the worst run in brackets. The later commit predates reading in place and the
12 lanes.

| 256-byte values | 93a8798 | de3935e |
|---|---|---|
| 560 MB, MB/s | 96 (95) | 230 (190) |
| 2.8 GB, MB/s | 174 (171) | 442 (442) |
| 2.8 GB, the nodes' CPU seconds | 117 (121) | 43 (43) |

The rest are single runs on a shared machine.

| Case | Result |
|---|---|
| 560 MB and 2.8 GB at d4c7798, twice each | 214 and 212 MB/s; 462 and 446 MB/s |
| 2.8 GB with two incrementals; 2.1 GB of 1 MiB values | 429 and 421 MB/s |
| 400 MB of 16-byte values | 141 MB/s, or 3.5 million keys a second |
| Two new nodes and one of 93a8798 | Exact, at 75 MB/s, all through the log |
| Four prefixes of 280 MB in turn, beside 30,000 operations a second on other keys | The jobs took 1.7, 0.8, 0.8 and 0.9 s; with 93a8798, 5.4, 2.2, 2.4 and 2.1 |
| That traffic's worst five-second write p99 | 65 ms, against 185 with 93a8798 and about 11 without a restore. `restore.rate` is the remedy |
| Uniform reads in the first five seconds after a restore | 514,000 a second, against 310,000 |

## Still missed

The goal is 500 MB/s for 560 MB, and twice Ignite's 1,060. Ignite copies each node's own files into a cluster of the
same shape; this restore changes the format, the timestamps and the placement.

A small restore is mostly a cold JVM. Of about 2.4 s, the command's own start is 0.35 s, and checking, slicing and
splitting about 0.45 s. The two compilers take 40% of the CPU, and packing rows 14%. A cache of compiled code for
nodes would cut that, but Java 25's cache holds only classes and profiles. In a large restore, sending and storing the
bytes is the greater part. Each part is copied into a frame for each peer and out of one again, and handing the buffer
itself to the socket would save the 5 to 7% that those fresh arrays cost.

Copies for a new replica do not use parcels. They carry many timestamps, go to one node, and are held to
`replication.transfer-rate`, so sharing the path would have meant a second kind of parcel.

## Wrong guesses

- **The disk would set the pace.** It did on the shared machine, where three `dd`s got 480 MB/s of synced writes
  together. The quiet one gave 1,700, and there the restore was short of CPU.
- **A fixed number of lanes bounds memory well enough.** With 4 MiB values, nodes with 256 MiB of heap ran out of it,
  before this change too. Lanes now follow the heap's size.
