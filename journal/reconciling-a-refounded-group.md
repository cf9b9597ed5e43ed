# Reconciling a refounded metadata group

**The problem.** A repair rebuilds the metadata group from a replica that may be far behind, or from nothing. It caught up only with the fences of jobs. The cluster's fence, its births,
a standby's rounds and an online load stayed as the old rows had them. Each symptom had begun to get a patch of its own.

**The design.** `Reconciler` compares the rows with three witnesses, any of which may be behind too.

| Witness | Shows |
|---|---|
| The newest settings on any node | The branches, the notice of the role, the last `reopen` |
| The replicas | The highest token of the cluster's fence, each job's tokens, unloaded keys |
| The collection | The branches of the cluster's own newest backup, and claims |

A token of the cluster's fence holds its time, and so does a birth, so the later one wins. A birth ends every earlier job of all keys, pause and closing. A doubt closes the cluster.
A closing that the repair itself writes gets a new token, to pass any in a log that is not yet applied. Its row keeps the earlier time, so that a birth found in the backups still opens it.

The same steps run three times: as the first term begins, before any job; with the collection, before the repair's fork; and once all ranges serve. The collection is read only if a range must be rebuilt. Otherwise its replicas are on nodes that have the settings.

| Option | Verdict |
|---|---|
| Amend the raw rows, as `RefoundedJobs` does | The backups come later, so all would be written twice |
| Keep an erasure as a gate in the ranges | A gate stands only once, and a late request could close a restored cluster |
| [Look for a live key](bugs/repair-forgets-that-a-standby-was-erased.md) on `reopen` | It passes an erasure that was cut off, and one that the repair has refilled in part |
| **Take an undoing for an erasure unless a later token stands.** A cancelled rejoin gives one | A rejoin that 0.8.0 cancelled has none, so a cluster that also loses that job's row must rejoin |
| Finish a forgotten standby's erasure | It may be the last copy |
| Undo a standby's lost rounds, or go on by changes | Nothing says when its keys were last exact, nor whether a relay or a successor wrote to them. **It compares with a full** |

All were reasoned. **Cost:** a cancelled rejoin walks the ranges once more. A standby that has lost rounds reads a whole chain before it can open.

**What remains.** A closing that no remaining node has seen, and that left no claim in the collection that is read, is lost. A cluster whose upgrade to 0.8.0 is not final has no fence to close with.

**Tests.** The scenario `refounding` stops a voter at a drawn moment of some changes of role. Ten of the twelve paths in `RefoundingTest` fail on the code before.
