# A former member joined any cluster that called it

**Found by** reading, before 0.6.0 was released. [An earlier fix](old-disk-from-one-node-days-serves-and-loses-writes.md) had widened it.

**How it showed.** A node had set its data aside while its peers were down. Another cluster had its address in a `--join` list, and
called it. The node joined that cluster.

**Cause.** A node with an empty `data/` and a list of former peers asked every caller, and every former peer's address, to take it
in. It never checked whose cluster answered.

**Fix.** The list of peers has the token of every disk that the cluster ever had. A former member ignores a cluster whose founders are
not among them, unless its own `--join` list leads there.

**Test.** `JoinListTest.aFormerMemberDoesNotJoinAnotherClusterThatCallsIt`.

**Cost.** None that is known.
