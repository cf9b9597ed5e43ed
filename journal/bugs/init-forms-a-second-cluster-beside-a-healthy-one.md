# `init` formed a second cluster at a living one's addresses

**Found by** the tester of suspicions about the edges, in 0.5.0.

**How it showed.** The three machines of the `--join` list died one by one, were removed, and were set up again. `init`
formed an empty cluster there, while the old one served on three others.

**Cause.** Nobody called the address of a removed node, so the new machines heard of no cluster.

**Fix.** The metadata group's voters call their `--join` addresses all the time, and `init` forms nothing in a node's first
second. An empty node with the same list joins. One with another list is not taken in, since it may be meant for a drill, but
`init` is refused there.

**Tests.** `JoinListTest`.

**Left.** A cluster that cannot reach those addresses cannot prevent it.

**Cost.** Up to 15 calls a second from each voter of the metadata group, and up to a second for `init`.
