# The layout of `range`

**Problem.** In 0.4.0 the package had 58 files side by side. Two dozen of them held a `NodeContext`, through which each could
reach everything on the node, and other classes wrote `Replica`'s fields. Nothing showed what a class might touch. The rule
that only the store's writer may use `RangeStore` was a comment.

## Options

These were reasoned about. Only the last was built.

| Option | Why not, or why |
|---|---|
| Move the files, and make `NodeContext` public | The folders would suggest layers that the code does not have: the context names a class from each, so every package would be in a cycle |
| Several smaller contexts: time, disk, peers | Most classes need one thing from each, and would still get all of it |
| **Each class names what it uses, and `RangeParts` wires them** | Chosen. Constructors are longer, up to eleven arguments for `Inbox`, and that is now visible |

Two small bundles remain. `LocalNode` is the node's id, loop and environment, which nearly everything needs. `ReplicaServices`
is what a replica itself runs on, so that each of thousands holds one reference and not nine.

## The cycles that had to go

| Cycle | Cure |
|---|---|
| `Lifecycle` made the applier and the copy sender, and they and the receiver called it | A replica's events go to `RangeParts`, which passes them on. `Lifecycle` now knows neither |
| `range` and `range.peer`, through `Peers` | It belongs to `peer` |
| `Activity` and `TimelinePort`, which the layers above see, read replicas | The first is only a value, the second an interface, and `serve` has the work |

`ArchitectureTest` now forbids a cycle between any two packages.

## What `Replica` owns

Its flags for three queues became `ReplicaQueue`. A linked hash set would have needed no flags, but allocates at each wake-up, which
is on the path of every write. Its log and its Raft member are still open, final fields: wrapping their thirty methods would
hide nothing.

We guessed that the move would show up dead dependencies, and it found none. It did show that `Inbox` had two jobs. Answering
for ranges that have no replica here is now `AbsentRanges`.

## Transcripts that prove nothing

Each lease rule is now told in `server/src/test/resources/stories`. All eight new stories passed at once, so three rules were broken
on purpose. The story of the stuck disk still passed: a second check, of the store's writer, took the lease away three seconds later,
within the patience of its `put`. It now counts leases against the clock, and the three bugs are in `bench/bugs`.

## The node apart from its loop, and one condition for a replica

A node is to get several range loops. `RangeParts` made the log's guards, the clocks and the heartbeats together with the replicas,
so nothing said which parts a second loop would need its own of. They are now `NodeParts` and `LoopParts`, and replicas reach the first through
`ReplicaServices.shared()`. The one cycle was `Liveness`, whose listener walked the replicas: `NodeHealth` now watches a list of loops.

This is only the boundary. `Wal`, `Outbox`, `Liveness`, `Vouching`, `Timelines` and `LogRoom` still run on the one loop, and each use of `shared()` is a place that a second loop
must make safe. A merge needs both ranges on one loop. Placing ranges on loops by span, and closing and reopening the right-hand replica on the left one's loop
before the merge begins, looks simplest, since a split then needs nothing. That is reasoned, and not built.

`Replica` had four flags, `damaged`, `stalled`, `held` and `gone`, of whose sixteen combinations seven mean something. `ReplicaCondition` has those, and what a replica waits for.
One thing changed: a replica that is gone now always counts as held, where it kept whichever flag it had. `CopySender` relied on that for one that was merged away.
