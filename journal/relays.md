# Reaching a leader through another node

**The problem.** A client sent only to the leader. With the clients cut off from one node of three, which its peers still reached, 17,113 requests failed in 25 s, and
it never ended. Nodes had the same trouble with their Redis clients and their calls to the metadata leader, wherever a cut link moved no lease.

| Option | Verdict |
|---|---|
| Only report the node, so that it gives its leases away | One client behind a wrong firewall would strip a node, and one that reaches a single node would strip all others. Reasoned |
| A follower takes the request as its own, as it does for Redis | A write expires by the clock of the node that gets it, as its client has heard that clock. Rights, redirects and the order of a session's writes would each need a second path. Reasoned |
| **A follower passes the connection's frames on unchanged** | Chosen. The client hears the leader's own hello and clock, so no rule of retries changes, and nothing above `RpcCaller` knows of it |

The client opens a second connection to a follower, and names the leader's id (`Detours`). The follower dials that node from its roster, repeats the client's hello, and says who the client
has proved to be (`Relay`). The leader checks that client's rights, and logs its address.

| Danger | Rule |
|---|---|
| A frame gets the relay's own rights | Nothing passes before the leader knows the caller. Only a node can name a caller, once. A node of 0.7.1 cannot be told, so only a caller with a node's rights is relayed to it |
| Every client of a dead node dials its followers in the second of the failover | A client waits until followers have named the leader for 1.2 s of its silence. They name a dead one for 1 s |
| A stalled leader fills the relay's heap | A request is charged to the budget of large requests until its answer has passed. Without room the relay closes, since a refusal of its own would carry the wrong clock |
| Requests that went the direct way wait for seconds | The direct connection is closed once the relayed one has greeted |
| The leader has a new address, so the old one never works again | A relay that nobody has used for 15 s ends |

**The relay is the client's report.** The leader counts its relayed connections against the direct ones that it has heard since the first came (`ClientReach`). At 30% [the judge](who-may-lead.md)
takes its leases, which spares the extra hop. The client keeps the relay open until the direct way works, so the evidence outlasts the leases. A separate report would have needed its own call, rights and expiry.

**Result.** At 15,000 operations a second the slowest request took 1.8 s, and none failed. Three known issues with cut links went with it.

**Cost.** One read of a volatile field for each request on a direct connection. No frame, timer or change of thread.

**Limits.** A client's own lossy or slow path to one node is not reported, and not avoided. Clients of 0.7.1 still get errors. Jobs' calls between nodes are not relayed.
The evidence [ends with the clients that gave it](bugs/unreachable-node-outlived-its-only-witness.md).
