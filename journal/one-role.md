# One role

**The problem.** Ten kinds of record said whether a cluster was open, and each reader chose its own. Testers of 0.8.0 found closed clusters that answered,
open ones that closed, clients in the wrong history, and a `/readyz` that knew of none of it.

**The design.** `ClusterFence.role` derives one sealed `ClusterRole` from the rows that exist. Each move of the fence asks it first. `status` shows it, and its name goes to
every node with the settings. There it decides the door, feeds, `/readyz` and a metric, without a metadata leader.

A row of its own lost: every job's commit would have to keep it right, and so would a metadata leader of 0.8.0. A derived value cannot disagree with the rows.
A job that is still making its checks changes no role, or a mistyped `restore --follow` would take a live cluster out of its balancer.

## Reads of the past

A fence hid the times from its own start on. That was meant for restores, and left a closed cluster's whole history open.

| Option | Verdict |
|---|---|
| Give the cluster's fence the start 0 | Replicas of two releases would store different states. And a committed transaction's results are read from the past |
| Refuse at the node's port, by what the node has heard | A node that has not heard serves on |
| **Where a range refuses the present for the cluster's sake, refuse all times** | It changes nothing stored. A node's reads of results carry a mark, in a byte that 0.8.0 ignores |

A standby has only its job's fence, which a range cannot tell from a rollback's. There the node's knowledge is added: it refuses the past where the range refuses the present. So a late notice closes nothing that has opened.

A node that has heard of the closing also refuses in ranges that the fence has not reached. That refusal is a plain `UNAVAILABLE`, since only a range's log can say that no attempt was applied.

## Whose history a client uses

A Java client holds to a cluster's id, and a former source keeps its id when it is promoted. So does a standby that is cancelled after clients were sent to it.

| Option | Verdict |
|---|---|
| The redirect names the move, and the client checks the target's birth | It does nothing for clients of 0.8.0, nor for one that never saw a redirect |
| Keep a promoted former source closed until `declare-successor` | No drill there, and Redis clients wait for a step that needs the collection |
| Show clients another id until then | Clients of the drill would be stranded by the declaration, and `withCluster` would break |
| Send such clients on to the successor | A drill's own clients of 0.8.0 would write to production |
| **The hello names the undeclared opening that the client first met, and nodes serve only those that name theirs** | A client of 0.8.0 names none, and so waits for the declaration, as an earlier one does |

The mark is set as the keys open, if the cluster was closed or had paused for a switchover as a standby. It is not derived from older rows, or an upgrade would shut out the clients of a cluster that was never declared.

What remains: a Redis client, or a Java client that starts with the former source's addresses during a drill, cannot be told from the drill's own.

## `/readyz`

One path both routed clients and paced restarts, and a standby needs opposite answers. The path that routes keeps the name, since a balancer that is not changed then does right, while a
restart that is not changed only waits. Pacing uses `/readyz?node`, which earlier releases answer as they always did.

All were reasoned. **Cost:** a read of the past looks at the range's fences twice, and a hello has eight more bytes.
