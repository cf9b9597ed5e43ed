# A replica has one state, and a hold has an owner

## The problem

Whether a replica may apply entries was spread over two enums, two flags and an index, and the applier tested seven conditions. A hold was one bit for seven
purposes. Anyone could clear it, so an abandoned repair let go of whichever replicas had the ids of its ranges. A faster way of applying entries would have had to respect every flag.

## The design

`ReplicaState` is running, awaiting room, stranded, stopping, stalled or gone, or else held. `Replica.become` is the only place that changes it, and stops the node at a
transition that `mayBecome` does not list. `hold` returns a `Custody` with its reason. Only that ends the hold, and a second holder is a broken invariant.

| Choice | Why |
|---|---|
| A held state carries the one that follows it | The first sketch had "held" beside "stalled". But a repair stalls a replica that it holds, and a stalled replica is held while its tail is worked out |
| Damage and trust are not states | A damaged or disputed replica goes on applying. As states they would multiply the others |
| Gone absorbs every transition | A node closes its replicas while the writer, the lookups and a repair still have work in flight |
| A spent `Custody` does nothing | A repair may be abandoned after a step that failed has let go |
| Stranded ends when an entry is dispatched | It was an index that was compared with the next entry's |
| The needless copy is noted in `EarlyProbes` | It says what the node has asked for, and nothing about the replica |

## The invariants that are now checked

Each is a few comparisons. Those on spans and generations run only when a range changes.

| In | Invariant |
|---|---|
| `Replica` | Entries are committed, dispatched, applied and released, in that order. A range's start never changes, and its generation never falls. A copy never takes a replica behind its log. Only its holder replaces it |
| `Proposals` | No proposal is passed over unanswered |
| `Lifecycle` | Spans overlap after no split or merge. A replica is erased only while nobody holds it and the writer has nothing of it |
| `Raft` | A committed entry is never replaced. A leader only appends. Timestamps rise with indexes. No entry has a later term than its member. Only logged entries are committed. A leader has voted for itself |

## That nothing changed

The simulator hashes the order and time of all events of a seed. The same seeds gave the same hash before and after.

## Cost

It does not remove more than it adds: 320 lines came and 259 went, of which about 25 are the checks. Passing a token takes more lines than clearing a bit. A hold allocates two small objects,
on paths that already wait for the disk.
