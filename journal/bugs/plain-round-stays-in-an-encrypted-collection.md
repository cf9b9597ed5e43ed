# Plain files stayed for good in an encrypted collection

**Found by** the tester of leads on backups, in 0.5.0. It had been suspected from reading.

**How it showed.** The first key cut a round short, or a round's upload landed after the key while its node died. Those
files outlasted `--keep` and every plain backup, with values that anyone could read.

**Cause.** A round has no job to sweep it. Its files go when a wider incremental covers its window, and none ever covers
the time between the two kinds of backup.

**Fix.** Once only encrypted backups are listed, every pruning pass deletes the plain data that has no manifest.
`PlainLeftovers` knows it by its mark or, if that has gone, by a file's footer. A collection may have no schedule, so
`backup delete` and the sweep after each backup by hand do the same.

**Tests.** `KeyChangeTest.plainFilesOfUnfinishedRoundsGoWithThePlainBackups` and
`withoutAScheduleAPlainUploadThatLandsLateGoesAfterTheNextBackup`; `PlainAfterEncryptionTest`.

**Cost.** A read or a few for each unfinished backup, in each pass.

## An upload that had begun

It could land after the key, and stayed if its node died before its last check.

**Fix, for directories.** A plain upload makes its draft in `data/`, checks the key, and only then writes. `change-key` sets the
key, and then deletes those drafts, so their renames fail. They lie beside the backups' folders, which can hold millions of files.
It costs one more listing for each plain file, and one for each sweep. The tests in `PlainAfterEncryptionTest` that use a directory show it.

**Left in 0.6.0, on S3.** Since 0.7.0 a plain collection is refused a key. The file holds only what was read before the
key, and goes with the plain backups. Deleting it sooner would rest on a plain manifest's looking absent. A write's condition names
only its own object, which leaves two ways. SeaweedFS 4.18 turned a half-sent upload away in both.

| Way | Why it failed |
|---|---|
| Each upload announces its name and uses `If-None-Match`, and `change-key` fills those names with empty files | Built. It stopped the upload, until the failed job's sweep deleted the filler: then the file landed. Nothing says when a late upload has given up. So every filler would have to stay for good, in a folder that shows as an unfinished backup, and so would the announcement of every upload that ever failed |
| Each upload replaces an empty file with `If-Match`, and `change-key` deletes those | Not built. The format promises that files never change. A copy that skips the names it has would keep the empty file, and lose the backup |
