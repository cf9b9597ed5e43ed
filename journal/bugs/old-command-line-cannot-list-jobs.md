# The command line of 0.6.0 could not list jobs after an import or a merge

**Found by** following 0.6.0's manual against an upgraded cluster.

**How it showed.** `job list` failed with "malformed message". So did `backup create --fingerprint`, after its backup, and `job show` of such a job.

**Cause.** That release ignores unknown fields, but not unknown kinds of job. One such job spoils the whole list.

**Fix.** A node tells such a caller by its hello, and shows it a merge as a `full` and an import as a `restore`. Leaving those jobs out would have
hidden why a span is closed.

**Test.** `PreviousCommandLineTest`.

**What stays.** That release's commands that read a collection themselves refuse one with a log, as the upgrade steps say. Its other commands that
we tried worked, and so did its Java client, also on imported and expiring keys.
