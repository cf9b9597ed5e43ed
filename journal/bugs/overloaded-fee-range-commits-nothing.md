# An overloaded fee range commits nothing

**Found by** the tester who traced the stalls of sixty nodes.

**How it shows.** Six nodes with a peak of 7,081 charges a second were offered three times that, and the fee account's lease moved. None was applied for 11 s, and 100,466 writes ended as `UNKNOWN`.

**Likely cause.** `Coordinator` starts every attempt at once, so new tries queue ahead of the votes of old ones, and prepares time out although they were served. `Recovery` then asks about each hold again and again. The busy node seems far, and gives its leases away, so the next replica gets the whole backlog.

**Open.** Start only so many transactions as keep the coordinator's loop under about 50 ms behind, and refuse the rest early. In a trial with a fixed limit of 1,500, the worst 8 s had 6,034 charges a second. Also ask once whether a coordinator is alive, and do not count a node's own queues as distance.

**Test.** None, since it needs nodes that are short of CPU.
