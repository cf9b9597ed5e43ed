# A fingerprint of 0.7.0 cannot be compared once its chain is gone

**Open.** **Found by** reading, and then shown by a test.

**How it shows.** Release 0.7.0 recorded a fingerprint [during a rollback in which keys expired](backup-during-a-rollback-shows-expired-keys.md). A later release made a full
for an earlier moment of the same rollback, and the backups before that were deleted. `backup verify` then fails for a sound backup.

**Cause.** The fingerprint counts the expired keys, and no backup has them any more.

**No fix is possible** that keeps the check. A backup that lacks live keys has the same files, and a fingerprint that counts more, so passing the one passes the other.
Keeping the older chain would only put that off, and `backup delete` may take it.

**Mended.** The report said that the cluster had other keys. It now says that the backup cannot be compared, and why. It ends when that backup is pruned.

**Test.** `ExpiringKeysTest.anEarlierReleasesFingerprintStillVerifiesBesideAFullThatLeavesTheExpiredKeysOut`, whose last check is expected to fail.
