# A write that returned over 16 KiB got UNKNOWN in a failover

**Found by** the testers of records and stress, in 0.5.0.

**How it showed.** Clients of a healthy node ran `SET ... GET` on 20 KB values while the leader was killed.

**Cause.** A receipt keeps no reply of that size, so the retry learnt nothing.

**Fix.** Such a receipt keeps the write's timestamp. The retry brings the steps, so the leader works the reply out again from
the versions just before that timestamp (`LostReplies`). Nothing in the log changed.

**Tests.** `RetryTest`. Simulated clients now make such writes.

**Still open.** If `history.retention` is shorter than the failover, those versions may be gone, and the answer is still
`UNKNOWN`. The write is applied once all the same. `RetryTest` has that as a known issue.

**Tried.** Keeping 30 s of history whatever the setting. That only ignores the setting: two tests of `ProtectionTest` then failed, as they need
history to go when they say. It would not help after a longer outage either. Reading below the threshold is unsafe, since a copied replica lacks those versions.

**Cost.** One thread a node, which reads the write's keys again for such a retry.
