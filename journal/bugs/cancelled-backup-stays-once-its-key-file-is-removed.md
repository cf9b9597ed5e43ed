# A cancelled backup's files outlasted its key file

**Found by** the tester of backups, in 0.5.0.

**How it showed.** The key was changed, a job with the old one was cancelled, and the old file was removed. The job's
files were never deleted.

**Cause.** The sweep opened the collection with the job's key file.

**Fix.** `Janitor` needs no key to delete all of a job's files, and no longer uses one.

**Tests.** `KeyChangeTest.aCancelledJobsFilesGoEvenIfItsKeyFileHasGone`.

**Cost.** None known.
