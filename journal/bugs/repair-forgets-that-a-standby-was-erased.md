# After a repair, an erased source could be reopened

**Found by** reading, and then reproduced in the simulator.

**How it shows.** A former source becomes a standby, and its job is cancelled, which erases its keys. `reopen` is refused. Then `range repair` sets the metadata
group back to a survivor that missed this. The cluster stays closed, but `reopen` is now allowed, and `status` may advise it. Clients then find no keys.
The successor and the backups still have them.

| The survivor last saw | The job ends as | `reopen`, before the fix |
|---|---|---|
| No job, before a rejoin or a switchover | There is none | Opens 0 keys |
| The rejoin, waiting for its file to be saved | `unknown` | Opens 0 keys |
| The rejoin, comparing keys | `failed` | Opens 0 keys |
| The standby, and only a restarted replica's log shows the erasure's end | `unknown` | Opens 0 keys |
| The standby, and a range shows the erasure's end | `failed` | Is refused |

**Cause.** Only a row of the metadata group notes the erasure. `Ledger.noteEnd` writes it if the job had begun to follow and is known not to have succeeded.
The ranges cannot say more: an undoing has the same token whether it erased a standby or brought a rejoin's keys back.

**Fix.** After a refounding, `reopen` looks for a live key, and is refused if there is none. A restore is then possible, since the cluster is empty.
Taking every undoing for an erasure would have shut [a cluster that has all its keys](repair-takes-a-returned-source-for-erased.md) for good.

**Tests.** `ErasedSourceInRepairTest`.

**Cost.** That `reopen` needs every range to answer, and is refused on a cluster that never had keys too. `status` still advises it.

**Later.** That look passed an erasure that was cut off halfway. [The reconciler](../reconciling-a-refounded-group.md) has replaced it, and `status` now shows the erasure.
