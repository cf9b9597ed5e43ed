# During an online restore, a repair's plan promised writes that the repair then dropped

**Found by** comparing what the planner and the builder each know of a survivor.

**How it showed.** A range lost its majority while some of its keys were not loaded. `range repair --dry-run` named the survivor as the source, exact through its last write. The repair itself gave
that survivor up for the cluster's backups, and lost every write since the last one. Without backups, the refusal came only after the lost nodes had been banned for good.

**Cause.** Only the builder asked whether a survivor lacks rows. The planner took every sound replica for usable.

**Fix.** Nodes report it, and the planner counts such a span as having no survivor. So the plan shows the true window, and the refusal comes before the ban.
It is a field of its own: an unsound replica can make its range count as dead, which this one must not.

**Not done.** Keeping the survivor's writes. Its unloaded spans would have to be filled from the whole chain and the rest from later backups, around a log tail that may itself load rows.

**A mixed cluster.** An online restore needs a finalized one. Earlier releases ignore the field.

**Test.** `OnlineRestoreTest.soItsDryRunDoesNotPromiseTheSurvivorsLastWrites`.

**Cost.** None.
