# A restore of the newest state skipped a damaged newer backup

**Found by** the second tester of backups.

**How it showed.** An incremental's manifest was damaged, and a full `--as-of` an earlier time had been started after it.
`init --restore` and `job promote` opened at the full's time, without the later writes and without a word.

**Cause.** A damaged backup counted as older if its id, which begins with its job's start, came before that of the newest readable one.
That one's start says nothing of its time. Deleting an unreadable backup under a restore's hold had the same mistake.

**Fix.** The id must also come before that backup's time (`Manifest.isLaterThan`).

**Tests.** `RestorableTest.aFullOfAnEarlierMomentDoesNotHideADamagedNewerBackup`, and
`UnreadableManifestTest.aFullOfAnEarlierMomentDoesNotStandInForItWithARestore`.

**Left.** A job takes its time once it has prepared. If it waits before that, and a later job takes an earlier time, its id still
makes it look older (`norDoesOneThatOvertookItsJob`, expected to fail). Only the manifest held that time, so no reader can tell it
from a backup that is older. Asking for `--as-of` beside every damaged manifest would stop recoveries for an old one again.
