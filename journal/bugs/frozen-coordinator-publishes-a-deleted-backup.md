# A frozen coordinator published a backup after its deletion

**Found by** reading, and shown by a test.

**How it showed.** A coordinator froze as it completed an incremental without changes. The next one completed that backup, and it was deleted.
The first woke, and the backup was listed again. It was whole and exact.

**Cause.** A publisher learns of an erasure that has ended by the files that it took. Such a backup has only a catalog, which the publisher writes itself.

**Fix.** For a backup without data, the job's mark stands in for the files. The publisher stores its catalog, reads the log, and then looks for the mark.
An erasure has taken the mark, is in that reading, or will take the catalog. A lasting bar would have cost a file or a line of the log for every deleted round.

**An upload that the S3 client repeats** may land after the deletion. That needed no change. A manifest counts only with its entry or its catalog,
and an entry's number is taken or no longer the newest.

**A mixed cluster.** A coordinator of 0.7.0 behaves as before.

**What cannot be fixed.** `backup delete --without-manifest` of 0.6.0 can remove a running job's files. It reads nothing by which a later release could
turn it away, and has the right to delete. The job then fails, or its backup is reported as damaged.

**Tests.** `LatePublisherTest`: `aDeletedBackupWithoutDataIsNotPublishedAgainByAFrozenCoordinator` freezes it at each call, and
`noUploadThatArrivesAgainAfterTheDeletionBringsABackupBack` repeats each upload by itself. The second passed before the fix too.

**Cost.** One more read for each backup without data.
