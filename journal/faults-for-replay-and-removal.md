# Do `long-outage` and `remove` catch the bugs that they are for?

`long-outage` does. `remove` does only once the bug's window is widened. At first both missed. Each was run against 0.7.0, which has [a replay bug](bugs/split-merge-and-kill-deletes-two-ranges.md) and
[a removal bug](bugs/node-remove-stops-healthy-nodes-for-good.md). All nodes and clients shared three busy cores, so each run had few faults.

| Fault | Form | Tries | Result on 0.7.0 |
|---|---|---|---|
| `long-outage` | Random splits and merges before the kill | 1 outage | Missed |
| `long-outage` | Also 12 s of writes that are slow to replay, a split of that range, and a merge of its new half | 1 outage | Missed. One node of three deleted its copy, as its log shows, and the cluster healed |
| `long-outage` | The same, killed as soon as the merge is reported | 1 outage | The same |
| `remove` | Beside the usual clients | 2 removals | Missed |
| `remove` | With `SF.NOW` sent without a pause through all other nodes | 2 removals of four nodes, 2 of six | Missed. No other node stopped |

The runs of `remove` on four nodes failed for other reasons: an incremental came too late, or clients got `OVERLOADED`. Those are no catches.

The slow replays ran on three nodes with `--memory 512MiB`, to put flushes off, and `-XX:ActiveProcessorCount=8`, so that the metadata group has a loop of its own.

## The present forms

`long-outage` now splits while the slow writes go on, and reads the merged range's keys back. It also fails if a node logs that it lacks that merge's right
range, since a copy hides one deleted replica from clients. `remove` sends pipelines of `SF.NOW` through every node, the leaving one included.

These ran on four cores, mostly beside other runs, with `--rate 50`, little or no background load, and `-XX:TieredStopAtLevel=1`. `long-outage` also had the
memory and processor count above. Without the JVM flags, and with the split after the writes, it missed twice.

| Fault | Build | Result |
|---|---|---|
| `long-outage` | 0.7.0 | Caught in the first outage, by one node's log |
| `paused-command` | 0.7.0 | Caught at the first pause: the older value came back |
| `remove` | 0.7.0 | Missed in 5 removals |
| `remove` | 0.7.0, where a removed node closes 200 ms later | Caught at the fourth removal: three healthy nodes exited |
| All three, before `remove` asked through the leaving node | 0.7.1 | Passed: one outage, two removals, two pauses |
| `remove`, beside five outside cases and a build | 0.7.1 | Failed: the Java client got 77 `OVERLOADED`. No answer was wrong |
| `remove`, alone | 0.7.1 | Passed: 8 removals |

## The outside cases that are races

Ten runs of each were wanted, and there was no time for them. No run failed.

| Case | Passes of runs |
|---|---|
| `split-merge-and-kill`, `old-disk-outvotes`, `node-remove-stops` | 3 of 3 each |
| `merge-replayed`, `write-is-stamped-below`, `keep-deletes` | 2 of 2 each |
| `scan-shows-keys`, `dropped-schedule` | 1 of 1 each |
| `age-counts` | 1 of 1, but all of its 48 restores were refused, so it shows little |

Two missed their triggers, in one run each on crowded cores.

| Case | Why | The project's test |
|---|---|---|
| `write-during-replay` | It needs 8 s of unsaved time and 8 s of replay, and no try had both. No stamp was too low. It missed again later, on four cores where 0.7.0 reached it and failed | `WriteOrderTest.aWriteDuringTheReplayOfASplitIsStampedAboveThoseOfTheNewHalf`, which fails with the bug planted |
| `wide-msets` | Even uncontended `MSET`s timed out, and it needs them under 4 s. Later, on four cores, it reached its trigger and passed, where 0.7.0 failed. Four uncontended `MSET`s then took 0.9 to 2.0 s, against 0.7 to 0.9 | `ContendedTransactionsTest.wideTransactionsOnTheSameKeysAllCommit`, with 300 ranges behind slow links in place of 4,000 |
