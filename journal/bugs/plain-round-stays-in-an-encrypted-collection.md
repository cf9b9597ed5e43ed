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

**Left.** An upload that had begun can still land (`aFileWhoseWriterDiesNeverLands`, expected to fail). It holds only what was
read before the key, and goes with the plain backups. Deleting it sooner would rest on a plain manifest's looking absent. No check
can stop it: on S3 a write's condition names only its own object. One way is untried. Each upload could announce its name and be
conditional, and `change-key` fill the announced names. That costs two more requests for each plain file, and the fillers must stay.
