# Reads that rest on no clock

A lease is a second by the leader's steady clock. A hypervisor can [hide a pause](bugs/hidden-pause-lets-a-lease-run-on.md) from that clock. The last option was built.

| Option | Verdict |
|---|---|
| Check the wall clock too | It can miss the same pause |
| Log an entry for reads | A sync for each, and full disks would stop them |
| An empty append for each range, as Raft's read index has | Reads of 200 ranges on a node share nothing |
| Send heartbeats back to back | Needs no new message, but each stops all range loops and carries the readings of time. Used only [during an upgrade](bugs/leader-that-missed-an-upgrades-end-reads-alone.md) |
| **Ask each follower's node for the epoch of its promise** | Built |

## Why it is right

A follower that has acknowledged a leader votes for no other until its promise lapses, or that leader lets go. A lapse or a restart ends the epoch for good.
So if a majority are still in their epochs after a read arrived, nobody had been elected by then. The leader has every write that was acknowledged before the read.

A read notes the number of the next question. Any answer to that or a later one counts for it, so a near peer has one question on its way at a time. The store is
asked afterwards, though a get may [read ahead](cost-of-a-get.md).

| Answer | Confirmed |
|---|---|
| Gets, multi-gets and scans of the newest state, and "now" | Yes |
| That a range was quiet, or a transaction aborted | Yes |
| A read as of a sealed timestamp, and an export | No. It is the same under any leader |
| The look-up for a watched key | No. Its write is logged afterwards |
| What the metadata leader says, such as `status`, lists and its answer to a report | Yes, except routes, which are hints |

## Cost

- A get waits for one round trip to the quicker follower, or up to two if a question left under 250 µs ago. With replicas in three zones, that crosses a zone.
- A gateway no longer answers from its own node's cache at once, unless the range has one voter.
- Under load each pair of nodes that share a range exchange two small frames in each direction for every round trip. The first range loop handles them. Under load they [share a packet](serving-path.md) with Raft's.
- A get waits while that loop stalls, on the leader or on both followers.
