# A scheduled full waited for ever for a manifest that could not be read

**Found by** the second tester of backups.

**How it showed.** The store failed to read one incremental's manifest. The schedule took no backup until a full was taken by hand.

**Cause.** Such a manifest is left out only once there is a later full. But a schedule's full first reads all manifests, to see
whether it must hold the history since the plain backups.

**Fix.** After 30 s it goes on, with the history that its schedule holds.

**A fix that failed.** The first went on without history, and left that to a later job. The second tester of the fixes to backups showed that the next
incremental followed the full instead, so the held time was lost.

**Tests.** `ScheduleHoldTest.aScheduledFullGetsPastANewerManifestThatCannotBeRead` and `aFullThatGetsPastAnUnreadableManifestSavesTheHistoryThatWasHeld`.

**Left.** A full by hand has no such history, and the schedule follows it just the same. The third tester of the fixes to backups so made a gap of 27 s, which `status` named.
No fix was tried. The schedule could keep its hold while the manifest is only unreadable (`soDoesOneByHand`, expected to fail).

**Cost.** That full is larger by the held history.
