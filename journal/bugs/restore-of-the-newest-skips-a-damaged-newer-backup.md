# A restore of the newest state skipped a damaged newer backup

**Found by** the second tester of backups.

**How it showed.** An incremental's manifest was damaged, and a full `--as-of` an earlier time had been started after it.
`init --restore` and `job promote` opened at the full's time, without the later writes and without a word.

**Cause.** A damaged backup counted as older if its id, which begins with its job's start, came before that of the newest readable one.
That one's start says nothing of its time. Deleting an unreadable backup under a restore's hold had the same mistake.

**Fix.** The id must also come before that backup's time (`Manifest.isLaterThan`).

**Tests.** `RestorableTest.aFullOfAnEarlierMomentDoesNotHideADamagedNewerBackup`, and
`UnreadableManifestTest.aFullOfAnEarlierMomentDoesNotStandInForItWithARestore`.

**A job that was overtaken.** A job takes its time once it has prepared. If it waited before that, and a later job took an earlier time, its id
still made it look older. Only the manifest held its time. Now the catalog's name does too (`CatalogNames`), and a restore of the newest state or a
promotion looks there. Readers take that name from the manifest, and 0.5.0 restored such a backup. The test is `norDoesOneThatOvertookItsJob`.

**Cost.** Such a restore lists the folder of each damaged backup that looks older, once. If that listing fails, so does the choice, unless `--as-of` is given, and a promotion waits. [A standby follows on](old-folder-stops-a-standby.md).

**A time that is not known.** A backup that 0.5.0 or earlier completed has no such name, nor has one that lost its catalog too.
Version 0.6.0 took those for old, so that an old manifest would not stop a recovery. That was a guess, and when it was wrong, writes were
missing without a word. Now such a backup may be the newest. The refusal gives the `--as-of` that restores the newest of the others, so
it costs one more command; a promotion needs `--at-once`. A round's id holds its time, so its folder is not listed. The tests are
`aDamagedManifestOfAnEarlierReleaseMayBeTheNewest` and `aDamagedManifestWithoutAFolderMayBeTheNewest`.

**Left.** `backup delete` of an unreadable backup still goes by the ids.
