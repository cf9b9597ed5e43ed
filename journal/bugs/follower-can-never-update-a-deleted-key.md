# A client that had followed a restore could never update a key that was deleted before it moved

**Found by** the tester of the fixes to clients, before 0.6.0 was released.

**How it showed.** A loop of `get` and `UnchangedSince` failed its condition 20 times of 20.

**Cause.** Such a condition [becomes `HasVersion`](follower-can-never-update-restored-keys.md) if its timestamp may be the former
cluster's, and no deleted key meets that.

**Fix.** The client remembers the last 16,384 such deletes that it has read in the new cluster. Their timestamps are that cluster's
own, so the condition is sent as it is.

**An option that lost.** Reading the key before the write would have held up later writes of its keys.

**Test.** `FormerTimestampTest.aClientThatHasFollowedCanUpdateAKeyThatWasDeletedThereBeforeItMoved`.

**Cost.** About 1 MiB at most, in a client that has moved.
