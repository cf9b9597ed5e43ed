# A feed starves beside a throttled backup

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** At 512 KiB a second, beside a backup of values of 1 MiB, a feed got none of 292 small writes in 60 s, and no
error. All came once the backup was cancelled.

**Cause,** from reading the code. `ChangeReader.read` withdraws after 750 ms, and `Admission.withdraw` drops its place. So each
call queues behind the backup again.

**Fix.** After a wait in vain, the feeds keep their place in the node's queue. Moving them to the front [starved backups](busy-feeds-starve-backups.md).

**In a mixed cluster** a leaseholder of 0.7.0 answers as before.

**Test.** `ChangeFeedTest.aFeedTakesTurnsWithABackupWhosePagesTakeSeconds`.

**Cost.** None that is known. A backup still takes a turn that comes while no feed is asking.
