# A slow standby brought back an expired key

**Found by** a model that checked the manual's promises, on real processes.

A standby's clocks were five minutes slow. A key reached it, and then expired at the source. The promotion reported a time after the deadline, and the key was served for 280 s more.

**Cause.** An expiry makes no version, so no round deletes the key. The keys then opened at the standby's own time. Restores, with or without `--prefix` and `--replace`, read
the backup as of its time and leave such keys out. A repair refuses a backup that is ahead of cluster time.

**Fix.** The keys open only once cluster time has passed the reported time, or a last round has deleted what had expired by then. `status` warns of the difference meanwhile.

| Option | Verdict |
|---|---|
| Always wait, or refuse | A source whose time is three days ahead would hold a failover up for three days. Kept for under 3 s, and until an upgrade is final |
| Move cluster time up to the source's | Expires the keys outside a standby's prefix early, on another cluster's word, and for good |
| Compare with the collection | `--at-once` is for when the collection is gone |
| **Delete them from the standby's own keys** | Reads every key. So each node stops once its clock has passed the time, and the round never takes longer than waiting would |

The deletes leave the span exact at the reported time, so a failed round needs no undoing.

**Tests.** `SlowTargetTest`. Its five cases with a standby fail without the fix.

**Left.** A key that expires after the reported time lives longer by the difference between the clusters' times.
