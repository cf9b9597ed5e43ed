# A first encrypted full beside an unreadable manifest left a gap

**Found by** reading the fix to [the same gap without a key](full-by-hand-past-an-unreadable-manifest-leaves-a-gap.md).

**How it showed.** In a simulated cluster, the store failed to read the last plain incremental's manifest. The operator gave the collection its first key and took a full.
Once the store had healed, the 30 s between the two could not be restored. It was not tried on real nodes.

**Cause.** The schedule judged by the full, which it could read, that an incremental would do. That one started at the end of the plain backup, and plain and encrypted backups form no chain.

**Fix.** If the last readable backup before that start is plain and the collection is encrypted, no incremental starts there. The schedule takes a full that holds the history since.

**Test.** `ScheduleHoldTest.alsoIfItIsTheFirstEncryptedOne`.

**Cost.** That full is larger. It is needless if the unreadable backup was itself the first encrypted one.
