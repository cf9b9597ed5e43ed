# `backup delete` did not read back the full that was left

**Found by** the tester of leads on backups, in 0.5.0.

**How it showed.** A file of the newer full was damaged. Deleting the older full and its incrementals succeeded, and
then nothing could be restored.

**Cause.** Only backups that a chain would newly use were read back. Chains preferred the newer full already, so it
never counted as a replacement.

**Fix.** `NamedDeletion` also reads back the next full, if no earlier backups lead to its time any more.

**Tests.** `SafeDeletionTest.theOlderWayToALaterFullGoesOnlyOnceThatIsReadBack`.

**Cost.** Such a deletion reads a whole full, and needs `--key-file` if that is encrypted.
