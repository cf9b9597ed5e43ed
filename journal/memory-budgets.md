# One tree of memory budgets

**Problem.** Twelve clients that sent legal `MSET`s of 500,000 keys (10 MiB each) ran nodes with a 1 GiB heap out of
memory. So could clients that left large replies unread, and backups to a slow destination. The JVM then exited with 3,
which the systemd unit reads as "removed".

**Why.** Eight limits were constants or quarters of the heap, and together came to more than the heap. A write was charged
three times (connection, port, range), each time for its encoded size. A class histogram shows what such an `MSET` really
takes: about 130 bytes a key for each decoded copy, since ZGC has no compressed references, and a node held three copies,
as gateway, leader and applier. The first reply of each Redis connection was exempt from every limit, a half-written frame
counted only for its unwritten part, and a command stopped counting when its client hung up.

## The design

`NodeMemory` cuts the heap into fixed shares that add up to 85%. Shares have branches, for a job or a kind of request.
Foreground work tries and is refused; background work waits in order.

| Choice | Lost (reasoned unless it has numbers) |
|---|---|
| No share borrows | Borrowing uses memory better, but what a hung upload has borrowed cannot be called back |
| The gateway and the ranges have separate shares | With one, every node's gateway can fill it with commands that all wait for room on some leader |
| A connection may take more only while it holds less than is free (`Account`) | A fixed limit for each: two connections filled the node's 128 MiB. With this rule n floods get 1/(n+1) each, and a bystander always fits |
| Reads, small writes and large requests have separate parts | The rule above is not enough, since a gateway's one connection carries both the flood and the bystanders |
| Any size is admitted while there is any room | A strict limit starves large requests. The price is that a budget can be passed by one item |
| A request that the heap cannot hold gets `TOOLARGE` | A lower limit for everyone breaks programs on large heaps. `OVERLOADED` would be retried for ever |
| A large frame with no room is skipped and refused by its id | Closing the connection, as before, makes every other write on it `UNKNOWN`. Pausing the socket hides the wait from everyone |
| The Redis port slows small commands and refuses large ones | Running a pipeline one command at a time makes its last refusal wait for all the others |
| `CrashOnOutOfMemoryError` without a core, which exits with 1 | A new status for "removed" breaks scripts, and leaves installed units as they are |

## What each step gained

Twelve `MSET` clients for 40 s on three nodes with a 1 GiB heap, beside a small `SET` every 20 ms. One run each.

| Build | Nodes lost | Slowest small `SET` |
|---|---|--:|
| 0.3.0 | Some | |
| Budgets alone, on a machine with a load of 50 to 70 | None | 2.3 and 2.5 s |
| And shared step results, and groups compared in place; the same machine | None | 1.9 s |
| And a waiting write drops its decoded form; 16 quiet cores | None | 0.6 and 1.3 s |

The last row changes the machine too, so its gain by itself is not known. The slow `SET`s were the collector's allocation
stalls, of up to 1.4 s, with 560 MB live. We had guessed the store's writer.

## Under a cap

`bench/memory-cap --seconds 70`: three nodes of four cores, each with a 1 GiB heap and a cap of 2 GB, with a restore, eight backups at a
time and a rebuild beside the largest requests and 120 connections that read nothing. In one run no node exited, the restore and 26
backups completed, and all 177 small `SET`s were answered. The most held, in MiB, sampled about twice a second:

| | commands | requests | replies | socket_output | socket_input | restores | uploads | copies |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Held | 178 | 141 | 56 | 160 | 20 | 37 | 31 | 16 |
| Limit | 113 | 92 | 41 | 154 | 51 | 72 | 72 | 31 |

The first four pass their limits, as admitting any size while there is room allows. The store was not full, and no destination hung.

## Wrong guesses

- **That budgets on queues suffice.** `bench/memory-cap` lost a node once there were 32 readers. A value's size is unknown
  until it is read, so each reader can hold 4 MiB and its block uncharged, and a 16 MiB reply was encoded in a buffer that
  doubled, after its charge had been given back. Readers now follow the heap, the charge lasts through encoding, and the
  buffer is sized first. The cause was found by reading, not from a heap dump, and the store's part of the heap fell from half to
  its share before the next run, so which change cured it is not known.
- **That receipts were small.** They count two bytes for a step's result, which took 40. Results are now shared.

## Not in the tree

These are bounded by counts, and live in the 15% that is left: one request of very many keys being decoded and one being
applied, a value in each reader, 8 MiB on the way to each peer, 64 KiB each way for each native connection, and the
replicas' own state. Receipts are bounded for each session and by age, but not for the node. A node with a smaller heap than
its leader applies whatever that leader accepted.

## Back to 85%

Version 0.6.0 added three allowances beside the tree: receipts (5%), an overdraft for uploads (7%) and undoing restores (2.3%).
The limits came to 99%, and the test of the sum saw none of the three. They are now shares, and the others made room.

| | store | log | requests | commands | calls | receipts | uploads | restores | undoing | The other four |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 34 | 5 | 9 | 11 | 2 | 5 | 7 + 7 | 7 | 2.3 | 10 |
| Now | 34 | 4 | 7 | 8 | 1 | 4 | 6 + 4 | 6 | 1 | 10 |

The store keeps its share, since its index pages decide how many reads a cold get takes. The cuts were reasoned, not measured one by
one. A heap of 1 GiB now admits 7 `SET`s of 4 MiB at once where it admitted 10. Three tests that count such things got heaps that give
them their old budgets.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| Budget | Share of the heap | When it is full |
|---|--:|---|
| `store`: caches and memtables | 31% | Less is cached |
| `log`: recent entries | 4% | They are read from disk |
| `requests` to the node's ranges | 7% | Refused. Reads, small writes and large requests each have a part, and the connections that hold most are refused first. The prepares and outcomes of transactions may take 2% more |
| `commands` of the Redis protocol | 8% | Slowed or refused |
| `replies`, and rows of reads that wait for other ranges | 4% | Large ones are refused |
| `conditions`: values fetched for conditional writes | 1% | Fewer are fetched at once |
| `receipts`, which answer retried writes | 4% | Those of the least busy ranges move to the store, and are read back when a write needs them |
| `transactions`: keys and values that unfinished ones hold | 2% | The node's ranges prepare no more |
| `calls` of operators and nodes | 1% | Refused |
| `uploads` of backups | 10%. Up to 6% of files lie outside the heap instead | Exports wait. From 6% on, each job fills only one file at a time |
| `restores`, and their `cargo` from other nodes | 6% and 2%. Files in transit take up to 6% outside the heap | The restore waits |
| `undoing` of restores that failed or were cancelled | 1% | The undoing waits |
| `feeds`: pages of change feeds | 1% | Consumers wait |
| `copies` of replicas | 3% | The copy waits |
| `socket_input` and `socket_output` | 5% and 15%, outside the heap | Large requests and replies are refused |

The budgets on the heap add up to 85%. The rest is for the replicas' own state, and for the garbage collector to work in.

One request may name 512 keys for each MiB of heap, and its size may be a 24th of the heap's. With 1 GiB, that is 524,288 keys. A larger request gets `TOOLARGE`. From 2 GiB on, every request within the protocol's limits fits. Give all nodes the same heap, since followers apply whatever their leader accepts.

The limit on open files is divided too: half for the store, a fifth for Redis clients, a tenth for native clients and 3% for HTTP. Each kind of client also gets at most 16 connections for each MiB of heap. Further ones are refused, but other nodes and the `admin` role always get in. Connections that have not yet said who they are give way to newer ones.

A node that runs out of heap all the same writes `hs_err_pidN.log` in its working directory and exits with status 1, so systemd restarts it.
