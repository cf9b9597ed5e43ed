# A merge is decided in the left range's log

## The problem

The right range must stop serving before the left takes its keys, and must start again if the merge fails. The hard part
is knowing that it failed. All of this was reasoned, then checked by simulation.

| Option | Trouble |
|---|---|
| The right range freezes, and thaws itself if the left's generation moves on without it | Merging and splitting again at the same key looks exactly like not merging. A thaw would then put two ranges on the same keys |
| The metadata group records the outcome | A frozen range would wait for that group, which must stay off the data path |
| **The left range takes a role first, and records the outcome** | Two more entries |

The left range logs that it is merging, which stops its splits and changes of members. It asks for the freeze, and logs
either the merge or that it has given up. It keeps the role until the right range confirms the thaw. A thaw raises the
right range's generation, so a late request to freeze does nothing.

## "Durably applied" without a flush

The starting design proposes the merge once every right-hand replica has durably applied the freeze. The store has no
log of its own, so that would mean a RocksDB flush on three nodes while the range is frozen. Instead each replica saves,
in the node's log, that the freeze is committed. After a crash it replays that far without a leader, and the left
replica waits for it.

The same saved commit index makes splits safe. Without it, a node could acknowledge entries of the right half, crash,
and have no way to make that half again.

## Two traps

A frozen range still logs empty entries when it elects a leader. If they counted as seals, a lagging replica could
export at a timestamp above writes that the merged range had already taken. A frozen range is sealed only up to its
freeze.

News that a range was merged away must not delete its replica while the left replica on that node has yet to apply the
merge. If two nodes did that, the only copy would be on the third.

## A member that is behind

A merge needs every replica of the right range to know of the freeze, but only the left range's members were checked before it
began. With a member of the right one behind, each try froze that range for 700 ms and gave up, and the next followed at once:
25 s of that in a timed fault test. Now the right range's leader freezes only once every member has what was committed when it
was asked. Until then the range serves. The left leader could not check this, since it does not know the right one's progress.
