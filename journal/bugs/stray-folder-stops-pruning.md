# One stray folder in an expired backup stopped all pruning

**Found by** the tester of old leads. It had been seen in 0.5.0 as one backup that kept its files.

**How it showed.** A file server had put `.AppleDouble` in a backup's folder. Once that backup expired, no later one was deleted, and `status` warned.

**Cause.** Deleting took every name for a file. The deletion stayed unfinished, and each pass failed on it before it read any full back.

**Fix.** A folder inside a backup's folder is deleted with all in it, as a stray file there always was. No link is followed.

**An option that lost.** Leaving it. Every expired backup on such a server would stay as data without a manifest.

**Test.** `DirectoryDestinationTest.aFileServersOwnFolderGoesWithTheBackupThatItLiesIn`.

**Cost.** None that is known.

## A file that may not be deleted

It kept the files of all later backups of the same deletion, and the pass then never cleared up after merges and failed jobs.

**Fix.** Each backup is erased by itself, and the pass retries unfinished deletions last. The one backup's files stay, and `status` names the file. Nothing that is stored changes.

**Test.** `CollectionRepairTest.aFileThatMayNotBeDeletedKeepsNoOtherBackupsFiles`.

**Cost.** A store that lists but fails every delete is asked once for each backup, not once in all.
