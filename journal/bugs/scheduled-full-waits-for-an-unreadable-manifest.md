# A scheduled full waited for ever for a manifest that could not be read

**Found by** the second tester of backups.

**How it showed.** The store failed to read one incremental's manifest. The schedule took no backup until a full was taken by hand.

**Cause.** Such a manifest is left out only once there is a later full. But a schedule's full first reads all manifests, to see
whether it must hold the history since the plain backups.

**Fix.** After 30 s it goes on without history. The schedule's hold stays, so a later job saves that.

**Test.** `ScheduleHoldTest.aScheduledFullGetsPastANewerManifestThatCannotBeRead`.

**Cost.** If this meets a collection's first encrypted full, the schedule takes a second one.
