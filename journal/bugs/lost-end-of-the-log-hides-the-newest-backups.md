# A log that lost its end hid the newest backups

**Found by** reading, and shown by a tester of collections, on real processes.

**How it showed.** Both names of the two newest entries vanished. `restore` exited with 0 and 100 of 150 keys.

**Cause, fix, mixed cluster and cost.** As for [a copy](copy-made-beside-a-backup-restores-an-older-state.md), whose files look the same.

**Test.** `CollectionRepairTest`, which also damages each of the two unlisted manifests and expects a refusal.

**Left.** If the manifests vanish with their entries, the data looks like that of a failed job. `backup verify` names it.
