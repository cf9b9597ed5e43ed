# Taking a load's versions back

A cancelled rollback must leave each key with the version that it had.

| Way | Verdict |
|---|---|
| Write the old values again | As in 0.7.0. Keys get new versions, and it needs room |
| Let readers skip the undone period | Reasoned. Every reader, every guard and GC would have to know of it for good |
| Clear each changed key, and put its history back | Reasoned. That must be one batch, and a key's history has no bound |
| Compare first, and allow no cancel once writing has begun | Reasoned. A collection that is lost then would close the keys for good |
| **Clear a span above a timestamp** | Chosen. It is one small entry for each range, and nothing above the store knows of it |

The entry is `TakeBack`. It removes only what is later than the standing fence of its own job, so no late or wrong request can remove a client's write.

**In the store** a clear already hid a span until its memtable was flushed, and then narrowed slices. Now it has a timestamp, and a slice
a ceiling. No file is written. A lookup looks at the ceiling only once it has found a row. A clear also ends the cached values and the notes of
deleted keys, since older versions come back.

**GC was the hard part.** The job's protection ends with the job, but a replica that was away applies the load and its undoing later, under a higher
threshold. In between it could collect the old version. So a range with a standing fence has a system row that lowers the threshold for those keys. The row is flushed with the
rows that it concerns, and a compaction reads it from the state that it has pinned. That leaves no race, and nothing to do after a crash.
A replica that is being copied has such a row for all its keys, since its fences come last.

**A repair** whose survivor has missed the undoing clears in the same way, in the batch that founds the new ranges. It does not wait for the end of an
upgrade, so 0.7.0 may then refuse that node's store.

**Left as it was.** A standby must collect garbage behind its fence. Its rounds are undone by writing, which no reader sees before the promotion.
A restore or an import that began before the end of an upgrade is undone by deletes, since [0.7.0 may have collected what lay beneath it](bugs/undone-import-of-070-revives-deleted-keys.md).

**What the model test found.** Passing a key's overwritten versions in a memtable could land on a cleared one. And an older fault: GC left a version whose successor began the next segment.
