# A full with history hid a sound backup after a repair

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** An incremental held 50 writes that a repair lost. After a full `--with-history`, a restore as of the incremental's time completed
without them.

**Cause.** The full's history started at the oldest retained time, and so claimed the window. A restore prefers the newest full that covers its time.

**Fix.** The history starts after the last window before the full's time.

An incremental from before a window to after it still covers the window, with the writes that the repair kept. Chains are promised to have no gap there.

No format changes. In a mixed cluster, a metadata leader of 0.7.0 still has the bug.

**Test.** `BackupsInRepairTest.aFullWithHistoryDoesNotHideTheBackupWithTheLostWrites`.

**Cost.** Saving the history before a window takes a second full, with `--as-of`.
