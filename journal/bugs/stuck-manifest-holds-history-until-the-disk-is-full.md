# A backup that was stuck at its manifest held history until the disk was full

**Found by** reading, and shown by the tester of suspicions about backups.

**Cause.** Once its export had ended, a backup could not be cancelled, and only `history.max-hold` made it let go.

**Fix.** A minute after its export, `job cancel` and a nearly full disk end it too. Its files stay, since the manifest may yet
appear, and its error says so. If pruning discards those files later, it first
[bars the manifest](backup-deleted-as-it-publishes-stays-listed.md).

**Test.** `DestinationTroubleTest.aBackupThatIsStuckAtItsManifest...`, and
`LatePublisherTest.aBackupThatIsDiscardedWhileItsManifestIsOnItsWay`.
