# One stray folder in an expired backup stopped all pruning

**Found by** the tester of old leads. It had been seen in 0.5.0 as one backup that kept its files.

**How it showed.** A file server had put `.AppleDouble` in a backup's folder. Once that backup expired, no later one was deleted, and `status` warned.

**Cause.** Deleting took every name for a file. The deletion stayed unfinished, and each pass failed on it before it read any full back.

**Fix.** A folder inside a backup's folder is deleted with all in it, as a stray file there always was. No link is followed.

**An option that lost.** Leaving it. Every expired backup on such a server would stay as data without a manifest.

**Test.** `DirectoryDestinationTest.aFileServersOwnFolderGoesWithTheBackupThatItLiesIn`.

**Left.** A file that the node may not delete still stops pruning until the operator, whom `status` tells, removes it.

**Cost.** None that is known.
