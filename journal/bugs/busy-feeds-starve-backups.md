# Busy feeds starved backups

**Found by** a tester of the fixes to loads and feeds, on real processes. No release had it.

**How it showed.** Eight consumers caught up on values of 1 MiB, with `export.rate` at 512 KiB. In 55 s they got 30 rows, and a backup
got none. On 0.7.0 it got 13.

**Cause.** [An earlier fix](feed-starves-beside-a-throttled-backup.md) moved the feeds to the front of the export queue after any wait in vain.
With several consumers, some call waited in vain between every two turns.

**Fix.** Feeds keep their place while none of their pages is queued, and go to the back after a turn, like every job.

**In a mixed cluster** each node's queue follows its own release.

**Test.** `ChangeFeedTest.aBackupTakesTurnsWithFeedsWhosePagesTakeSeconds`.

**Cost.** None that is known.
