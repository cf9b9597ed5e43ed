# A log that lost its end hid the newest backups

**Found by** reading, and shown by a tester of collections, on real processes.

**How it showed.** Both names of the two newest entries vanished. `restore` exited with 0 and 100 of 150 keys.

**Cause, fix, mixed cluster and cost.** As for [a copy](copy-made-beside-a-backup-restores-an-older-state.md), whose files look the same.

**Test.** `CollectionRepairTest`, which also damages each of the two unlisted manifests and expects a refusal.

**Second fix.** If the manifests vanish with their entries, as when a share goes back to a snapshot, the collection shows nothing. But a cluster that wrote or restored
those backups remembers their time. It now refuses a restore of the newest state, and asks for `--as-of`. `backup delete` does not tell the cluster, so the refusal
also needs the log to show that no later backup was listed since the newest that is left. Going by the data that is left would miss the snapshot. A standby
refused its promotion already. A leader of 0.7.0 restores as before. `LostNewestTest` has these cases.

**Cost of that.** A needless refusal if the newest backup was deleted, and then one of an earlier moment was taken.

**Third fix.** Rounds of continuous backup are no jobs, so their loss went unseen. A schedule's `Reach` is now a `Sighting` too. It is only ever the time of a backup that
the log has listed, and it is taken before the collection is read, so a round that completes meanwhile causes no refusal. A drop keeps that time in a table of its own,
once every node runs 0.7.1. `LostNewestTest.alsoIfTheyWereRounds` shows both, and the tests after it that pruning, folding, a deletion and a copy cause no refusal.

**Cost of that.** One row for each of 32 dropped schedules. The needless refusal above can also follow a deletion of rounds while a fold is under way. Nothing was timed.

**Fourth fix.** The refusal needed the log to prove that nothing had been deleted, and `backup reindex` wiped that proof: the restore exited with 0 and 100 of 150 keys.
The burden is now the other way round. `backup delete` leaves a note when it removes a cluster's newest backup, and without one the restore is refused.

| Place of the record | Verdict |
|---|---|
| The highest deleted time, in each entry of the log | Version 0.7.1 drops the field, and a lost log loses it. Folding also deletes rounds up to the newest time, which would excuse the loss of their replacement |
| **An empty file beside the notes of damage** | Chosen. It outlasts any log, and goes back with a snapshot |

Three more ways to the same answer are closed. `backup reindex` keeps listing a newest backup whose files are all gone. The row of a collection's newest backup no longer expires, for 32 collections.
And a collection is known by its id as well as its URI, so another mount point or an older copy needs `--as-of` too.

**Cost of that.** A needless refusal, which names the time to give, after 0.7.1 deleted the newest backup, or after a deletion that was cut short.

A cluster that never saw those backups has [a fix of its own](new-cluster-restores-an-earlier-state.md).
