# One order for all reads and writes

## The problem

Version 0.6.0 lost no write in 1.1 million recorded requests, but those records contradicted any single order 217 times. Scans and
multi-gets showed writes in the order of their stamps, and gets in the order in which they were applied. Four places reasoned about writes
that were logged and not yet applied, each for one purpose:

| Place | Purpose | Its fault |
|---|---|---|
| `Expiries` | A read after `UNKNOWN` shows the outcome | Stopped a whole range's reads, and [could starve them](bugs/short-timeout-writes-starve-reads.md) |
| `WritesInFlight`, `Watches` | A watch notices a set and a delete | A map, two sets and two locked updates for every write, watched or not |
| The client's `MultiGet` | One snapshot | Two rounds and a log entry for each range; [a deleted key came back](bugs/multi-get-brings-back-a-deleted-key.md) |

## The design

Every request takes effect at a moment of cluster time between its arrival and its answer. Commit wait gave writes that already. A
read gets it if it shows every write that is stamped up to its arrival, and is answered only after its versions' stamps.

A write is stamped at the clock's upper bound. So one that is stamped below a read's arrival read the clock before that arrival, and was *marked* earlier still.
The mark cannot be the stamp, which is not known yet. It is the previous entry's stamp plus one: the replica is sealed there exactly when it has
applied the write. Marks lie in one table for all ranges, by the hash of the key, and are never removed. A read takes the lesser of its slot and
its range's newest mark, so another range's mark costs at most one wait for a real entry.

| Event | Why the order holds |
|---|---|
| A new leader | Its lease begins once it has applied its first entry, and so all that earlier leaders will ever commit. A read checks the lease after its arrival, so the next leader stamps above that |
| A deposed leader's entries are overwritten | It forgets its newest mark after it has published a view without a lease. Its waiting reads go on, and find no lease |
| A damaged replica stalls | It keeps its marks. The first draft forgot them with its proposals, which would have let a watch miss a write once the disk came back |
| A split | The left half stops serving the right keys when it proposes the split. The right half is born with every earlier write applied |
| A merge | The right half has applied its writes before it is frozen. A read that waited there starts again at the left half |
| A restart | Marks are lost together with the lease |
| A restore | Its fences and loads mark every key of their range |
| `UNKNOWN` | The write has expired, so it is either marked already or will be refused |

"Now" for a scan or a backup cannot wait, since it also finds leaders and surveys thousands of ranges. It includes the newest stamp in each log.
The scan then waits for its seal. While a write is between its mark and its stamp, the clock's upper bound stands in.

### Multi-gets

Each node's answer carries its validity. It starts at the newest version, or at the GC threshold if a key has none. It ends at the clock's lower bound, read
before the marks, or at the seal if that is later. The multi-get's timestamp is the latest start. Answers that had ended by then are read again as of it, and the
others are kept. That time has been revealed, so the second round needs no seal: it waits only for marks below it.

**A trap.** "The clock has passed T" is in no log. After a power cut with wrong wall clocks, the next timeline can start below T, and stamp writes there. A multi-get
that outlived such a restart could join a stale answer to a new one. So an answer names its timeline, and if they differ, all keys are read again. A node that
obeys two timelines gives only its seal. This was found by reasoning, and no seed has shown it. Users' own timestamps are still sealed, for the same reason.

Both additions are tails of existing messages, which 0.6.0 ignores. An answer without a validity sends the client to the ranges' time, in three rounds.
That happens only during an upgrade.

### Watches

A watched key that has a value becomes "has this version", which is decided when the entry is applied. For a key without one, the leader must know that nothing wrote it
between the look-up and the entry. Usually the key's mark is no later than the seal before the look-up, and that is all. Otherwise the write *reserves* its keys, by their
whole hashes, waits like any read, and looks again. Marks alone would not do: writes that keep failing, or other keys in the same slots, would send it back for ever.
A reservation covers the written keys too, so no two overlap and none waits for another.

## Options that lost

These were dropped by reasoning, and not built.

| Option | Why not |
|---|---|
| Read at the clock's upper bound | Always one round, but every read waits out the uncertainty, and needs a seal or a table of reads. Java clients have no such bound |
| An exact map from key to writes in flight | That was `WritesInFlight`. Removing each entry is what costs |
| Keep the old get as an option | A weaker promise beside the right one, and `Expiries` would have had to stay for it |
| Evaluate "unchanged since" when the entry is applied | A lagging replica may have collected the delete, and would decide otherwise |
| Wait for the writes for only 400 ms, like any request | A retry finds new writes in flight. That was the starvation |

## The race that the simulator cannot see

The simulator runs each task whole, so no read falls between a mark and its stamp. `MarkingRaceTest` runs one node on real threads, and lets
the range loop doze for 0.2 ms after each look at the clock. `bench/bugs/write-is-stamped-before-it-is-marked.patch` swaps the two steps.

## What it costs

`bench/reads`, with the two versions in turn, each with its own client. Three nodes had three cores and 1 GiB of heap each, and the load generator two cores.
There were 200,000 keys in 48 ranges, and the data directories lay in memory. **The machine was very busy:** its load was 40 to 210 on 32 cores, and other work shared
eight of these eleven. So CPU for each operation says more than a rate does. Cells list every run. The new build had four counters added, which gave the shares.

| Traffic | Figure | 0.6.0 | Now |
|---|---|--:|--:|
| 20,000 gets and puts a second, skew 0.99 | Gets that wait | | 6.1%, 5.9%, 3.7% |
| | Median get, ms | 0.52, 0.50, 0.37 | 0.65, 0.48, 0.38 |
| | Get p99, ms | 6.8, 6.2, 4.6 | 7.0, 5.3, 5.0 |
| | Median put, ms | 2.9, 2.6, 1.7 | 2.8, 2.1, 1.6 |
| The same, uniform | Gets that wait | | Under 0.01% |
| | Median get, ms | 0.41, 0.41, 0.37 | 0.46, 0.50, 0.44 |
| Peak, skew 0.99 | Gets that wait | | 17% to 26% |
| | Thousands a second | 179, 168, 165, 144 | 166, 161, 163, 159 |
| Multi-gets of ten keys and 20% puts, skew 0.99 | Thousands a second | 10.3, 11.1, 19.6 | 18.4, 21.6, 26.4 |
| | CPU an operation, µs | 283, 280, 188 | 154, 117, 131 |
| | In one round | | 70%, 70%, 65% |
| The same, uniform | Thousands a second | 10.6, 12.7, 11.2 | 24.2, 24.1, 25.9 |
| | CPU an operation, µs | 182, 189, 228 | 99, 92, 101 |
| | In one round | | 99.97% |
| Puts on one node | Thousands a second | 86, 108, 106 | 103, 109, 112 |
| | The range loop's CPU for each, µs | 4.7, 6.3, 6.3 | 3.5, 3.8, 4.0 |

- **A get of a key that is being written waits for the rest of that write.** At skew 0.9, one run had 1.1% of gets wait. The noise of this machine was longer than a write, so the wait does not
  show in p99 here. On a quiet one, expect the p99 of gets to approach the latency of writes once over 1% wait. The share grows with the rate and with that latency.
- **The peak with hot keys may be lower.** The medians are 3% apart, but an earlier pair of starts gave 200 and 178 against 168 and 169. A waiting get holds its place in a closed loop for longer.
- **Uniform gets were 0.05 to 0.09 ms slower in all three pairs,** at the same CPU, though almost none waited. A first pair differed likewise, and the gap is not explained. The new version always ran first.
- **The range loop spends about a third less on a put.** It was never the limit here, so the rate hardly shows that.

**Where a read goes on after its wait.** The first version (84816cd6) answered it on the range loop. Handing it back to its network loop changed the range loop's CPU at the peak from
5.2 to 6.2 µs an operation to 5.2 to 5.9, which is within the noise. It was kept since the range loop then never copies or encodes the values of hot keys.

## For transactions

A prepared part is a write that stays in flight for longer. Three places take `sealedAt` to mean both "applied" and "final", and must tell those apart:
`Replica.hasApplied` means the first, and a validity's end and a read of the past mean the second. `EarlierWrites` is where a get would also wait for prepared parts.

## Marks and watches in 0.8.0

A write takes effect at its stamp, but reaches the store a few milliseconds later. A read in between must not miss it. So before
the leader stamps a write, it *marks* the write's keys in a table of 65,536 hash slots. A mark is a point in the range's log:
once the range has applied that far, the write is in the store.

| Read | Steps |
|---|---|
| Get | The leader has [its lease confirmed](confirmed-reads.md), notes the key's mark, waits until it has applied that far, and reads. A cold key comes from the disk during the confirmation. The get waits for no later write. It waits for another key's write only if the two keys share a slot |
| Multi-get | The client sends one such get to each node that leads some of the keys. Each answer states the period in which it was valid. If one period ended before another began, the client reads the earlier answer's keys again, as of that beginning |
| Scan | The client asks the leaseholders of the span for the time. Each names a time at or after every write that it has logged. The scan reads as of the highest |
| As of a timestamp | Waits until the leaseholder is sealed there |

For example, node 1 answers that `a` was valid from 10 until 50, and node 2 that `b` was valid from 40 until 55. Both held at 40, so
the multi-get is done. Had `b` been written at 52, the client would ask node 1 for `a` as of 52. Neither round logs anything.

No answer is sent until cluster time has passed the versions that it shows.

Some writes watch keys, as `EXEC` does. The leader looks those keys up before it logs such a write. Suppose that a watched key has
no value, and another write marks it after the look-up. The leader then holds back later writes of the same keys, waits for those in flight, and looks again.
