# A scheduled full waited for ever for a manifest that could not be read

**Found by** the second tester of backups.

**How it showed.** The store failed to read one incremental's manifest. The schedule took no backup until a full was taken by hand.

**Cause.** Such a manifest is left out only once there is a later full. But a schedule's full first reads all manifests, to see
whether it must hold the history since the plain backups.

**Fix.** After 30 s it goes on, with the history that its schedule holds.

**A fix that failed.** The first went on without history, and left that to a later job. The second tester of the fixes to backups showed that the next
incremental followed the full instead, so the held time was lost.

**Tests.** `ScheduleHoldTest.aScheduledFullGetsPastANewerManifestThatCannotBeRead` and `aFullThatGetsPastAnUnreadableManifestSavesTheHistoryThatWasHeld`.

A full by hand has no such history, which was [a bug of its own](full-by-hand-past-an-unreadable-manifest-leaves-a-gap.md).

**Cost.** That full is larger by the held history.
