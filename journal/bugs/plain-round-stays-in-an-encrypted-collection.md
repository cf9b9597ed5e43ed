# Plain files stayed for good in an encrypted collection

**Found by** the tester of leads on backups, in 0.5.0. It had been suspected from reading.

**How it showed.** The first key cut a round short, or a round's upload landed after the key while its node died. Those
files outlasted `--keep` and every plain backup, with values that anyone could read.

**Cause.** A round has no job to sweep it. Its files go when a wider incremental covers its window, and none ever covers
the time between the two kinds of backup.

**Fix.** Once only encrypted backups are listed, every pruning pass deletes the plain data that has no manifest.
`PlainLeftovers` knows it by its mark or, if that has gone, by a file's footer.

**Tests.** `KeyChangeTest.plainFilesOfUnfinishedRoundsGoWithThePlainBackups`.

**Cost.** A read or a few for each unfinished backup, in each pass. An upload that had begun can still land, and stays
until the plain backups have gone and the schedule has had one more success.
