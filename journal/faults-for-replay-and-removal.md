# Do `long-outage` and `remove` catch the bugs that they are for?

Not yet. Each was run against 0.7.0, which has [a replay bug](bugs/split-merge-and-kill-deletes-two-ranges.md) and
[a removal bug](bugs/node-remove-stops-healthy-nodes-for-good.md). All nodes and clients shared three busy cores, so each run had few faults.

| Fault | Form | Tries | Result on 0.7.0 |
|---|---|---|---|
| `long-outage` | Random splits and merges before the kill | 1 outage | Missed |
| `long-outage` | Also 12 s of writes that are slow to replay, a split of that range, and a merge of its new half | 1 outage | Missed. One node of three deleted its copy, as its log shows, and the cluster healed |
| `long-outage` | The same, killed as soon as the merge is reported | 1 outage | The same |
| `remove` | Beside the usual clients | 2 removals | Missed |
| `remove` | With `SF.NOW` sent without a pause through all other nodes | 2 removals of four nodes, 2 of six | Missed. No other node stopped |

The runs of `remove` on four nodes failed for other reasons: an incremental came too late, or clients got `OVERLOADED`. Those are no catches.
The last form of each fault is kept, since it has the trigger of the script that found the bug.

The slow replays ran on three nodes with `--memory 512MiB`, to put flushes off, and `-XX:ActiveProcessorCount=8`, so that the metadata group has a loop of its own.

Still to try: many more faults on idle cores, and a check that no replica is copied after an outage in which no disk was harmed. That would catch a single deleted copy.
