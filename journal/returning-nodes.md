# A node that returns at peak

**Problem.** Three nodes carry 60% of what two can, and one returns after 40 s. Writes at the other two then take hundreds of
milliseconds. The goal is a p99 under 50 ms, no errors, and whole ranges within 40 s. **The p99 is missed, and is no better than 0.6.0's.**

## Where the time goes

The guess was that sending the missed entries overloads the survivors, and that sending storage files would cure it. The profile says
otherwise. A survivor with one core and 700 ranges uses three quarters of it before the return. During the return, on a busy machine:

| On a survivor | Percent of the core |
|---|--:|
| The C2 compiler, at the loops' priority | 10 to 25 |
| The control loop, for reports and placement | 4 to 13 |
| Reading old entries | 3 to 5, and 13 at worst |
| The range loop listing its replicas for those reports | About 3 |
| The range loop ticking ranges | About 3 |

So the roofline is the spare quarter of a core, and the entries alone fit in it easily. The sum does not, and a full core makes every step of a write
queue. Sending files would remove only the third row, and was not built. The returning node needs 10 s to start.

## What was changed

- A range that is behind sleeps in a queue until its turn, and one that has begun goes first. Before, each asked every 10 ms, and all stayed
  behind until the end, so that their new entries had to be read back too.
- Reading an old entry took two system calls and 4 KiB. It takes one and 640 bytes, or shares a call with entries that lie near.
- Listing a replica's sampled keys uses no stream.

**They were measured only together.**

## Measured

The payments mix at 23,763 operations a second, which is 60% of what two nodes of 0.6.0 carried. Each column is one run, with all five clusters side by
side on one machine and disk. Cells give the worst five seconds' write p99, and the time until the ranges were whole.

| Build | The host withheld 4 CPU-seconds | It withheld 327 | It withheld 596 |
|---|--:|--:|--:|
| 0.6.0 | 252 ms, 26 s | 1,229 ms, 37 s | Ran out of time |
| Before these changes | 344 ms, 27 s | 2,753 ms, 45 s, 1,391 errors | The same |
| After | 240 ms, 28 s | 1,139 ms, 39 s | The same |
| After, with the survivors' C2 at nice 10 | 295 ms, 38 s | 1,581 ms, 43 s | The same |
| After, on two cores a node at the same rate | 58 ms, 18 s | 154 ms, 19 s | 733 ms, 27 s |

No other cell had errors. Two runs are weak evidence for the gain. A nice compiler lost both times, as it [had once before](lease-moves.md#what-each-gained).

Next to try: find why survivors report so often during a return, and keep their compiled code from being thrown away, if that is what C2 is redoing.

## The rules as they stand in 0.8.0

After a crash, a node replays all its ranges at once. A range whose split has yet to be replayed has a log but no replica. It still
counts in votes and for cluster time. A frozen replica stays until the merge has been replayed. A replica that cannot apply a merge keeps
its data until a copy is offered.

A node may hold tens of thousands of replicas, so it never looks at all in one step. It keeps sets of those that have changed, and does the rest
[in slices](many-replicas.md). After a failure, each range loop runs 256 campaigns at a time, first those of ranges that requests wait for.

A node that has just returned from a restart, a freeze or a partition is brought in gently:

- Merges and lease moves that need the node wait until it has been back for 4 s.
- A stopping node hands its leases to nodes that have been back for 15 s, if it can.
- Balancing gives the node leases in steps, while it applies entries about as promptly as the others.
- The governor paces the entries that the node has missed, unless a range needs the node for a majority.

A range's own log is the authority on its bounds and members. Each change raises its generation.
