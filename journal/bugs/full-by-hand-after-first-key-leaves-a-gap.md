# A full by hand after the first key left a gap

**Found by** the tester of backups, in 0.5.0.

**How it showed.** The time between the last plain incremental and that full could never be restored, although its
history was retained.

**Cause.** The schedule's full saved that time only if the collection had no encrypted backup yet.

**Fix.** `Archive.cover` gives the start of the first unsaved history. If no incremental can start there, the schedule's
full holds the history since.

**Tests.** `KeyChangeTest.aPauseAndAFullByHandAfterTheFirstKeyLeaveNoGap`, `PlainAndEncryptedTest`.

**Cost.** The schedule takes its own full, beside the one by hand.
