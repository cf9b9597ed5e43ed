# Several range loops

## The problem

One thread ran all of a node's replicas, and one applied their entries. A node took about 180,000 puts a second on three cores, and no more on eight.

## Options

Only the last was built. The others were weighed by reading the code.

| Option | What would be shared between threads | Verdict |
|---|---|---|
| Several nodes in one process | Nothing | Each has its own log, fsyncs, heartbeats and caches, and placement must learn that they fail together |
| Loops that own their replicas, and exchange messages | Promises, timelines, vouching, the table of replicas, tombstones, the log's cleaner, baselines | Each rule that one thread keeps for free becomes a protocol. A merge or a copy must first move replicas between loops. The simulator would see none of the new races |
| One loop that forks each large batch to helpers, and joins them | Little | Whatever is not forked stays serial, and each join waits for the slowest core |
| **Strands and barriers** | The end of the log, the outbox, the journal's commit and a few counters | Chosen |

A *strand* runs its tasks in order, beside other strands. A *barrier* is a task that runs alone: after every task that was given before it, and before every later one.
Each range loop is a strand, and has only the path of a plain write. All other code still gives its tasks to the node's loop, where they are now barriers. So it
sees what it saw on one thread, and new code is safe unless it asks for a strand. The store's writers are made in the same way.

## What could have crossed loops

| Matter | How it stays right |
|---|---|
| Splits, merges, parcels, very large writes | Their tasks are made, applied and reported in barriers. A request whose key has gone to another loop follows it |
| Promises, timelines, vouching | Only barriers change them. A frame of appends is divided among the loops, each part with the whole header. A part that tells of a new run or timeline becomes a barrier |
| Writes in flight, turns and commit waits | Each loop has its own |
| Transactions | The coordinator already had its own loop. Its commit stamps have a lock |
| The log | A range's index belongs to its loop. Cleaning, eviction and checkpoints are barriers. The loops keep one pace, so that they share fsyncs and frames |
| Durability, snapshots, baselines and copies | Writers commit one at a time to one memtable, so a crash still keeps a prefix. A baseline's snapshot is a barrier among the writers, and its result is one among the loops |
| The journal of ranges | A page is numbered as it is committed. A writer saves or shelves no state that another has claimed |
| Memory | Up to three writers share the room for large replies, and a loop needs 320 MiB of heap |
| Another number of cores; peers of 0.6.0 | No file or message names a loop |

The plan was a memtable for each writer too. Committing takes about 0.85 µs a row, which allows over a million a second, so there is still one.
Several would have changed the order of layers, on which every read rests.

## Measurements

**The target of 550,000 puts on eight cores was met in two of three short runs. Sixteen cores add only 1 to 15%.** Those runs were of 76bacf06 on a quiet machine, and are in
[the manual](performance-before-0.8.0.md#a-nodes-peak-of-puts). A time limit cut each run of 0.6.0 short on sixteen cores, where two first windows had 228,000 and 223,000.

The earlier figures below are single runs of `bench/scale-up --dir /dev/shm`, five or six seconds each, with 1,024 requests in flight for each core unless stated. That is too short
for compaction to count: with three nodes at 410,000 its one thread was already 87% busy.

| Machine | Version | Cores | Puts a second | CPU for each, µs |
|---|---|--:|--:|--:|
| Twelve cores of a busy one, so the generator was near its limit | 0.6.0 | 8 | 142,000 | 20.8 |
| | Three loops (70237fa7) | 8 | 315,000; 254,000 while profiled | 14.1; 17.1 |
| | With records encoded by the log's writer (55427cc5) and answers in batches (5ce6fc19), but one loop, profiled | 7 | 259,000 | 11.6 |
| | The same with two loops, profiled | 6 | 336,000 | 12.1 |
| The same, with 3,072 in flight for each core. The versions ran in turn, twice | 0.6.0 | 8 | 144,000; 148,000 | 16.7; 19.3 |
| | e0d7b88b | 8 | 263,000; 306,000 | 12.1; 9.5 |
| 32 quiet cores, but a generator with too few threads | Loops alone, profiled | 8 | 304,000 | 11.3 |
| | | 16 | 341,000 | 21.8 |
| | | 3 × 8 | 410,000 | 26.0 |
| 32 cores, whose host withheld about a third of the time asked for | All changes | 8 | 252,000 | 11.8 |
| | | 16 | 449,000 | 14.9 |
| | Without answers in batches | 16 | 439,000 | 16.7 |
| | Without shared flushes | 16 | 504,000 | 13.2 |
| | Slices of 256 requests, and not 8,192 | 8 | 243,000 | 22.9 |
| | | 16 | 470,000 | 15.3 |
| The same, with an eighth withheld | Those slices, and 3,072 in flight for each core | 8 | 505,000 | 12.5 |

| Change | Its own gain |
|---|---|
| Several loops | 336,000 against 259,000, with one core fewer |
| Answers in batches | About a tenth less CPU, which is within the noise. Before it, wake-ups and small packets were 15% of the profile on sixteen cores |
| Encoding on the log's writer | Not measured by itself. Before it, adding to the log was 7% of that profile, 3% of it waiting for the lock |
| Sharing a flush among threads (d484e99d) | None, so it was removed. The flusher is two thirds busy at 500,000, so it may be needed near 700,000 |
| Smaller slices | None, and not kept |

At 505,000 the node used 6.3 of its eight cores: 1.7 in range loops, 1.5 in network loops, 1.1 in writers, 0.7 in flushing and 0.3 in the log. No thread was
full. So the rate follows the requests in flight, and eight full cores would give about 640,000. In the profiles, reading the steady clock takes 5 to 8%, and most other hot spots are a thread's first touch of a request.

In the runs of e0d7b88b the node used only three cores, and its threads waited for a core as long as they ran. The network loops of 0.6.0 did so too. We did not find out why.

### Small nodes

Up to four cores, a node has one plain loop and no strands. Only the batches of answers and the log's encoding are new there. One pair of runs of
`bench/crowded --keys 1500000 --warm-up 20 --windows 2 --rows alone`, with three cores a node and a disk that others kept busy, showed no cost:

| | 0.6.0 | e0d7b88b |
|---|--:|--:|
| CPU an operation, µs | 109 | 91 |
| Of that in network loops; range loops; the log's writer | 29.7; 19.8; 6.9 | 27.7; 17.2; 6.6 |
| Write p99 of each window, ms | 34, 62 | 23, 60 |

The second also has all other changes since 0.6.0. A run with four cores a node was given up at 40,000 operations a second: its generator was on overloaded cores. So the tail
beside a backup was not measured, and nor were large values or scans. The target of 45 µs [is still missed](crowded-machines.md).

## What checks it

| Check | Result |
|---|---|
| Seeds with one to four loops a node | 1,390 passed, over the eleven scenarios with whole nodes. So did 3,000 each of `raft`, `log` and `checkpoints`, which have one loop |
| `SeveralLoopsTest`, on real threads | It fails within seconds without the outbox's lock, the journal's claims or the barrier's wait. Without the log's lock it had not ended after 40 s |
| The fault test with three loops a node, twice for 240 s | Passed. It had no partitions or power cuts |
| Its `overload` fault, by a tester, on six crowded cores | **Failed in all three runs** with `-XX:ActiveProcessorCount=8`, and passed once with 4. Requests got `UNKNOWN` and `UNAVAILABLE`. One run with the flag on 32 cores passed. [The cause was in the client](bugs/writes-behind-a-clients-transactions-time-out.md), and not in the loops |
| The same as an upgrade from 0.6.0, with five times the usual background traffic | Failed. No answer was wrong, but two backups of that traffic at the test's 1 MiB/s outlasted its wait, and ended some 20 s later |

## Wrong guesses

- **That every shared thing had been listed.** A coordinator's last commit stamp is raised inside a callback of the write path. Two loops could have given two transactions one timestamp. Seeds and a
  fault run passed with that race, and only a second reading found it. Whoever adds a callback to that path must look for the same.
- **That only range loops wait for the log.** An idle node notices a stuck disk by the sync that the node's loop asks for each second. `LeaseTest` failed until that was watched too.
- **That the flusher was the next limit.** It was the generator, which takes nearly as much CPU for a put as the node does.
