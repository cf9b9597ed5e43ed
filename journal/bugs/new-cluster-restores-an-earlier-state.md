# A new cluster restored an earlier state as the newest

**Found by** a tester of collections. [Four fixes](lost-end-of-the-log-hides-the-newest-backups.md) helped only a cluster that had seen the lost backups, and the rest became an assumption.

**How it showed.** The newest manifests vanished with their entries in the log. A new cluster restored the state before them, `backup verify` passed, and a standby that
had not yet seen them was promoted as if it had caught up. A copy that another program made beside a backup can look the same.

**Cause.** Nothing outside the log and the manifests said how far the collection had come. Calling that unfixable was wrong: it is so only if *every* file goes back.

**Fix.** `Traces` has two witnesses. The owner overwrites `identity/reached` after each backup is listed, and once a minute for rounds. And a reader's hold names a time that
the collection had; a standby renews its hold, so that outlasts even a snapshot. If either is later than all backups, and no deletion is on record, a restore or a read of the
newest state is refused with the `--as-of` that works. `backup verify` fails, and a promotion waits for `--at-once`. A trace that is damaged or unreadable is ignored.

| Other witness | Why it lost |
|---|---|
| Data or a catalog without a manifest | A source that dies while it publishes leaves the same files, and one with rounds nearly always is publishing. Real disasters would be refused |
| The age of the newest backup, against its schedule | After a disaster it is always too old |
| The second copy that the saved schedule names | A restore would call an address out of a backup with the new cluster's credentials, and wait for a site that may be gone |

**Tests.** `LostNewestTest`, from `aNewClusterDoesNotTakeTheEarlierStateForTheNewest` on.

**Cost.** A read and a write after each backup, and each minute of rounds with changes. A read and a listing of the holds for each restore of the newest state. The note is written once the upgrade is final.
A needless refusal, which names the time to give, follows a deletion of the newest backup by 0.7.1. [Two others](sound-collections-are-taken-for-lost.md) are fixed.

**Left.** The last minute of rounds can vanish unnoticed, unless a standby has seen it; a note for each round would add a request to every one. If all files go back together
and no standby lives, the collection is byte for byte a sound one of an earlier time, so no reader of it can tell. `aNewClusterNoticesAShareThatHasGoneBackWithoutAnyWitness` is expected to fail.
A copy by another program that took the note first is such a collection too. [A copy and a successor](lost-backups-of-a-copy-or-successor-go-unnoticed.md) have open cases.
