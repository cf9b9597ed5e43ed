# The serving path

## The problem

At real size a cold operation took 111 µs of serving CPU, against a roofline of 33 and a target of 50. The nodes were 70% busy, which [stretches the tail](tail-of-0.8.0.md).
Five threads each woke for a small batch, so wake-ups and system calls were the suspects. **The target is missed by far.** What was kept saved about a twentieth in trials, and the kept build took 113 µs in a run of its own.

## Where it goes

One node's profile, in µs an operation. Three nodes of three cores served 43,200 payments operations a second, on 5 million uniform keys. The VM's other cores were full, so all figures are about a quarter too high.

| Thread | All | Kernel | Largest parts |
|---|--:|--:|---|
| Network loops | 49 | 22 | `send` 12, `recv` 5.7 (2.6 of it TCP's acknowledgements), a get's first half 4.2 and its second 6.9, Netty's pipeline about 6 |
| Lookup loop | 47 | 17 | `io_submit` 13, the search for the block 10, checking, expanding and searching the block 5 |
| Range loop | 30 | 6 | Peers' packets 3.5. The rest is writes |
| Store writer | 15 | | |

- **Sleeping and waking are only about a tenth.** The rests had already taken the switches down to 0.4 or 0.5 an operation.
- Two thirds is Java, in which no method has over 2.7 µs. The hot spots are each a first look at an object: a cache's shard, a memtable's slot, a connection's queue. They take 0.3 to 1 µs, which is main memory behind two levels of page tables.
  That is inferred, since the VM has no hardware counters.
- So the kernel's 45 µs, mostly packets and reads that the roofline counts too, would leave almost nothing of the target on this machine.

## Designs

The switches are in `9fde6e41` and `ba518941`.

| Design | What it does |
|---|---|
| Own reads | Network loops submit cold reads themselves, and hear of their ends through an eventfd in their epoll |
| One packet | Questions and answers about leases take Raft's connection, whose flush waits for the end of the turn |
| One sieve | A turn's gets ask the runs' filters side by side, where only one get's runs did |
| io_uring | Netty's transport for sockets, with a ring of buffers |
| Pinning | A core for each loop |

One cluster changed its switches every five seconds, on the busy VM. Serving CPU in µs, over four windows each:

| | 43,200 a second, overloaded | 36,000 a second | Its median write and get, ms |
|---|--:|--:|---|
| None | 140 | 152 | 6.5, 2.5 |
| Own reads, only for a loop's own gets | 137 | | |
| Own reads, for all | 137 | 147, with the sieve | 6.4, 2.5 |
| One packet | 137 | 147; the range loop 36 for 40 | **5.9, 2.4** |
| Only the late flush | 139 | | |
| Delayed acknowledgements on peers' links | 139 | | |
| One sieve | | 155 | 6.6, 2.6 |
| All but the sieve | 133 | | |

At real size beside a full, on a quiet VM. CPU is of all threads. Gains in p99 of under a quarter are unproven.

| | Each window's write p99, ms | Median write and get | CPU |
|---|---|---|--:|
| None | 11.6, 11.1, 10.2 | 5.0, 1.8 | 132 |
| Own reads and the sieve | 15.2, 10.6, 16.0 | 5.1, 1.7 | 138 |
| Those, and one packet | 10.9, 11.1, 9.0 | 4.5, 1.65 | 131 |
| The same, with the loops pinned | 10.8, 11.5, 10.0 | 4.5, 1.6 | 132 |
| The same unpinned, with three network loops, after a restart | 10.2, 9.3, 10.2, 10.7 | 5.0, 1.8 | 138 |
| A range loop that never rests, and none of these | 10.1, 8.5, 8.5 | 3.6, 1.8 | 151 |
| That with all three | 10.4, 8.4, 10.3; get p99 6.1 | 3.0, 1.2 | 149 |
| That with three network loops | 9.7, 10.2, 8.8, 7.9; get p99 4.4 | 3.5, 1.4 | 159 |

A cluster was too noisy to show the sieve. Two stores ran `bench/cold-store served` side by side instead, with 18 runs each. CPU for a get, in µs:

| Change | Without | With |
|---|---|---|
| One sieve | 42.2, 42.3, 36.8 | 39.6, 40.7, 33.7 |
| Then loading the cache's and the recent keys' lines together too | 33.5, 30.3, 30.2, 30.8 | 32.0, 28.0, 29.2, 31.5 |
| Then huge pages for `malloc`, under the memory limit | 26.2, 32.5, 36.6 | 38.9, 46.0, 56.3 |

## The choice

**The sieve and one packet are kept.** The latter differs from its trial in two ways, and was not timed against the old code again:

- A question takes Raft's connection only if that carried a frame in the last 2 ms, and has at most 32 KiB unconfirmed. Otherwise reads would wait behind large entries, or for an idle link to be dialled.
- The trial flushed in Netty's tail tasks. Those can wait behind 64 long tasks, and heartbeats with them. Now a dialled connection's flush goes to the back of its loop's queue twice, unless 0.25 ms have passed. It never idles, and needs no timer.

**Own reads lost.** They were built whole in `8e8f3ba2`, with a third network loop on four cores. There a network loop makes only direct reads, since a buffered one may wait for memory or for a hung
disk's queue. So the lookup loops had to stay. Two builds ran in turn on a quiet VM, with 24 million keys:

| Beside a full | Worst window's write p99, ms: without, with | Median write | Serving CPU |
|---|---|---|---|
| Payments, later round | 9.2, 10.4 | 4.0, 4.8 | 113, 112 |
| Ledger, later round | 20.5, 34.3 (with 1.7% stolen; its other windows had 24 to 27.5) | 5.7, 7.0 | 118, 133 |
| Payments, first fulls | 67.6 (with a bare sync of 74 ms; its other windows had 15 to 23), 18.2 | | |
| Ledger, first fulls | 35.6, 23.8 | | |

The rounds disagree, but in the first the host stole up to 1.6% from the build without them. The one clean pair favours that build, which is also the smaller. Pinning gained nothing.

**io_uring lost, but in a rough trial.** The kernel allows it. Beside two nodes with epoll, a node with it gave away over a third of its leases in one run and all in another, and three such nodes formed no cluster. We did not find out why.
For each lease that it kept, its network loops took 54 µs against 51. The profile bounds its gain at about 2 µs, since the cost of `send` is TCP, and not the call.

## Not built

| Option | Why |
|---|---|
| Confirmations that pass by the range loop | Gets' waits are about 1.5 µs of that loop. It would shorten a get, but needs promises that several threads may read, in code that the simulator would not run |
| No garbage | The collector's barriers are 2.5 µs of the serving threads, and the young collections 5 |
| Blocks of 4 KiB | At most 2.5 µs, for twice the blocks' index in a cache that is already short |
| A gateway that reaches its own node without a socket; heartbeats off the barrier | Not reached |

## Wrong guesses

- That the hand-over to the lookup loop was dear. Without it the same work moved to the network loops, by arithmetic in batches of three where there had been seven, and so with more rings of the disk's doorbell.
- That peers' one-way links wasted acknowledgements that a socket option would save. It saved nothing, probably since Linux acknowledges every second small packet anyway.
