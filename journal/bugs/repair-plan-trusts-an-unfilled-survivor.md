# During an online restore, a repair's plan promised writes that the repair then dropped

**Found by** comparing what the planner and the builder each know of a survivor.

**How it showed.** A range lost its majority while some of its keys were not loaded. `range repair --dry-run` named the survivor as the source, exact through its last write. The repair itself gave
that survivor up for the cluster's backups, and lost every write since the last one. Without backups, the refusal came only after the lost nodes had been banned for good.

**Cause.** Only the builder asked whether a survivor lacks rows. The planner took every sound replica for usable.

**First fix.** The planner counted such a span as having no survivor. The plan was then true, but the writes were still lost.

**Fix.** A partly filled survivor stays a partly filled range: the new ranges inherit its unloaded spans. The job then forgets its checkpoints there, since they may count on the lost nodes.
A job that has ended goes back to work, and reads all its backups again. Rows that are only in the survivor's log carry the birth, so they are not compared with the backups.

A survivor that is behind the cluster's own backups is still given up for those. It has applied nothing that they lack, so that costs at most the tail of its log.

| Option | Why it lost |
|---|---|
| Add the incrementals to such a survivor too | They can have a write of a key that it has not loaded. The restored row would then come beneath that write, or back after a delete |
| Fill its unloaded spans from the chain, during the repair | It needs backups of the cluster's own, and keeps the loaded keys closed meanwhile |

**Found on the way.** A survivor that had missed the opening still had the gate, and no unloaded span. The repair lifted the gate, so all its keys read as absent, and the job completed without loading them.
Such a gate now becomes an unloaded span.

**A mixed cluster.** An online restore needs a finalized one. Earlier releases ignore the new fields.

**Test.** `OnlineRestoreInRepairTest`.

**Cost.** None.
