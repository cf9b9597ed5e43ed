# A repair opened ranges of a closed cluster

**Found by** reading. The lasting case showed when the test was widened to a lost metadata group.

**How it showed.** A former source that had been closed lost a range. The range that `range repair` made answered reads until the repair ended. If the metadata group was lost too, the cluster served on after the repair.

**Cause.** New ranges had only their survivor's fences, and the cluster's was raised again at the end. That went by the fence's row. A lost row raised nothing, and one from before the closing lifted the fence everywhere.

**Fix.** The order to build carries the token of a fence that stands, and the ranges are born behind it. If the row says "open" but the nodes' settings say "closed", the row is older: new ranges are born closed, and nothing is lifted until `reopen`.
Such a cluster's refusals say why it is closed. `status` warns of it again only once the successor's claim is found anew.

**A mixed cluster.** Only a finalized one can be closed.

**Test.** `ClosedClusterInRepairTest`.
