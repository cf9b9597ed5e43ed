# Many replicas on a node

**The problem.** With 50,000 replicas a node, the loss of a zone stalled the other two for tens of seconds. Without any fault, the range loop spent a third of
its time on two walks over all replicas. A plain look at each takes 12 ms, since every one is a cache miss.

| Walk | Now |
|---|---|
| The listing for each report, and the gauges behind it | Replicas enter themselves in a set when they change |
| `Mending` and `Stalls`, three walks twice a second | A set of the ailing |
| Waking replicas when a peer comes or goes; ticks; flushes; the review of peers; a round's survey; shedding leases | Slices of 512 |
| One wait for each lease, to confirm "now" | One for each distinct lease |
| All ranges campaign at once | A window of 256, ranges with requests first |
