# A cancelled rollback left versions that no feed showed

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** 861 of 8,000 keys had a version that a feed never gave, so writes guarded by the feed's version were turned down.

**Cause.** Undoing writes the old values as new versions, and feeds left out all versions of an undone job.

**Fix.** Feeds give the values that were put back, by the same rule as `history`. See [the design](../breaks-in-history.md).

**Open.** The keys should keep their versions, and feeds show nothing. Two ways were reasoned through, and neither was built:

- Reads could skip the undone period. But GC drops the old version once a later one is below its threshold, at each replica's own pace, and `IFVERSION` is judged on every replica.
- Undoing could clear each changed key and put its history back with the old timestamps. That must be one batch, and a key's history has no
  bound. A memtable also takes only 32 clears. It needs a store that can drop a span's versions above a time.

**In a mixed cluster** a leaseholder of 0.7.0 answers as before.

**Test.** `ChangeFeedTest`.

**Cost.** A cancelled rollback is no longer silent in a feed. A page that ends on one of its versions reads one more.
