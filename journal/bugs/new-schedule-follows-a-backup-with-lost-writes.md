# A new schedule followed a backup with lost writes

**Found by** a tester of `range repair`, on real processes.

**How it showed.** A backup by hand held 50 writes that a repair lost. A new continuous schedule added rounds to it, so moments after the repair
restored 151 keys where the cluster had 101.

**Cause.** Only an incremental job asked `LostWindows`. The survey that chains a schedule did not.

**Fix.** Surveys and scheduled jobs look for their start only after the collection's last backup inside a window (`LostWindows.Snapshot.firstStartIn`).
Merely refusing such a start would not do: after the new full, the schedule would go back to it to fill the gap. Nor would it stop an incremental
that starts before that backup, which a standby would apply on top of the lost writes.

Where 0.7.0 has already led a chain across a loss, the schedule's survey notes the backup with the lost writes in the collection, once every node is
upgraded. Restores and merges then refuse the moments that build on it. That needs the repair's row, which is kept for 30 days. `backup list` [leaves them out](list-offers-moments-with-lost-writes.md).

In a mixed cluster, a metadata leader of 0.7.0 still has the bug.

**Test.** `BackupsInRepairTest.neitherANewScheduleNorItsStandbyGoesOnFromABackupWithLostWrites` and `aChainThatAnEarlierReleaseLedOnFromLostWritesIsRefused`.

**Cost.** The moments between that backup and the new full cannot be restored. While a window is in the retained history, each survey and
scheduled job reads the collection's recent contents once more.
