# A flood of huge `MSET`s stalls small writes (open)

**Found by** an outside case, in the release check of 0.7.0. Twelve clients send `MSET`s of 500,000 keys for 40 s to three nodes
with heaps of 1 GiB. That is just under the most keys that such a heap admits. A small `SET` of another range must never take 2 s.

**How it showed.** No node exited, and no small `SET` failed. The slowest, in seconds, in alternating runs on eight cores
of their own, while the rest of the machine was busy:

| Release | Runs |
|---|---|
| 0.7.0 | 2.3, 2.5, 2.1, 2.7 |
| 0.6.0 | 1.5, 2.1, 4.9, 3.2 |

On shared cores at a load of about 200, 0.7.0 reached 3.7 s.

**A wrong guess.** The first pair looked like a regression. The other three do not bear that out.

**Cause.** A recording of one node shows the heap full and the collector stalling threads: 473 times and for up to 1.6 s, against 363 times
and 2.8 s on 0.6.0. A heap dump held 1.5 million decoded steps: two commands in the gateway, and one being applied.
[The budgets](../memory-budgets.md) admit a request of any size while they have room.

**Tried,** once each, on shared cores at a load of about 130:

| Change | Slowest `SET` |
|---|--:|
| Four concurrent collector threads | 3.6 s |
| A heap of 2 GiB | 1.8 s |
| 50,000 keys in each `MSET` | 1.0 s |

On five cores, 0.7.1 reached 2.1 s. With compact object headers and earlier collections it reached 1.7 s, and its p99 was no better. That is
one run each, and within the spread above, so the flags were not kept.

**Not fixed.** A large write would have to stay packed from the gateway to the store, in place of several objects for each key.
That is a redesign of the path of writes.

**Shown by** `bench/large-msets`. With nodes and clients on three cores in all, its slowest `SET` took 7.6 s in one run, and none failed.
No test shows it: every answer is right, the only sign is a time, and the simulator has no collector.
