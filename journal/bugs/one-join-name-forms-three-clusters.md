# One name in `--join` formed three clusters

**Found by** a tester of deployments, in 0.6.0.

**How it showed.** Three nodes had `--join db:28000`, a name with all their addresses. `init` on each formed three clusters, and all took writes.

**Cause.** Only a name's first address was used, and each machine sorted its own first. So each node was the whole of its list.

**Fix.** A name stands for all of its addresses, and a node claims all of them before it forms a cluster. That left six nodes which DNS shows as two groups of three, so `init` now also needs the number of nodes behind a shared name. [Names](../names.md) has the options.

**Tests.** `SharedNameTest`.
