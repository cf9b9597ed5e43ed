# A former owner completed one more backup

**Found by** the tester of leads on backups, in 0.5.0. It had been suspected from reading.

**How it showed.** The old cluster's manifest was slow to reach the store. Another cluster took the collection over and
completed a full, and the old backup was then listed too.

**Cause.** The owner is checked before the manifest is sent, and no check can recall an upload.

**Fix.** Once it has written the new identity, the new owner takes the manifest's name of every backup that another
cluster has started and not finished. The destination's conditional write decides which came first. This needs every
node of the new owner on 0.6.0.

**Options that lost.** Checking again after publishing fails if the node dies, and could take back a backup that was
complete before the take-over. Erasing the unfinished backups would trust a listing, in which a manifest can look
absent.

**Tests.** `OwnershipTest.aManifestThatWasOnItsWayAtATakeOverIsTurnedAway`,
`repeatingATakeOverSparesTheOwnersRunningBackup`.

**Cost.** Two small files stay for each such backup. Version 0.5.0 reports one of them as a damaged manifest.
