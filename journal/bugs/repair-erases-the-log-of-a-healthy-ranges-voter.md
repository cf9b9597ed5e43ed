# A repair erased the log of a healthy range's voter

**Found by** a model that read the code, before any release. It is fixed.

**How it showed.** A replica had not applied a split, and a repair rebuilt the right half from it. The left half lived, and committed a
write with this replica's acknowledgement. The repair then erased the log. A copy of the left half began, its leader was lost, and the
hollow replica voted for the node that lacked the write. So an acknowledged write was lost, outside every reported window.

**Cause.** A replica may be deleted only on proof that it has left its range. The repair deleted without proof in three places: the survivor,
the replicas in the way of an empty site, and those that it retires afterwards. The tombstone let the node return as a voter with no log.

**Fix.** A range's start never changes, so a new range over that start is the usual proof, and only then is the replica deleted. Otherwise it
turns hollow, keeps its log and its vote, and claims only the keys before the new range. A copy fills it, or it retires by the usual rule.

| Not built | Why |
|---|---|
| Refuse to go on if the held log has grown, or has a leader | A damaged or hollow replica may have acknowledged entries earlier, and never applied them |
| Keep only the log's last position | A log's base passes for committed, and that entry may not be |

**Cost.** The hollow replica has a span that its range never had at that generation. It serves nothing, and every later descriptor outranks it.

**Test.** Four stories in `RepairLogTest`: one for each place, and one with a restart. Each lost the write before the fix.
