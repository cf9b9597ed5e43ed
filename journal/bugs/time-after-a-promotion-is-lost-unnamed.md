# The time after a promotion was lost, and nothing said so

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Nine seconds between a promotion and the new cluster's first full could never be restored, and `status` named no gap.

**Cause.** A schedule looked for gaps only between its own cluster's backups.

**Fix.** On a recovered cluster, the first full of a schedule with incrementals holds the history since the keys opened, if that is retained. If it is not, `status`
names the gap for a schedule that came from the former cluster. Both go by the jobs' rows, which last 14 days.

**An option that lost.** Having the paused schedules hold that history. Every drill would keep two days of it.

**A mixed cluster.** The metadata leader decides, and 0.7.0 knows such a full.

**Test.** `RestorePointsTest.theTimeAfterAPromotionIsSavedIfItIsRetainedAndOtherwiseNamed`.

**Cost.** That one full is larger by the changes since the promotion.
