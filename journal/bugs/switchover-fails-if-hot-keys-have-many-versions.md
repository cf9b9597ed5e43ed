# A switchover fails if hot keys have many versions

**Found by** the tester of limits.

**How it shows.** 200 keys were written 40 million times since the standby's last backup. Each `switchover` fails after 45 s, as `ReadNewestChanges` is not answered in time. After an incremental it passes.

**Likely cause.** `NewestChanges.read` walks every version, and ends a page only by the bytes of the newest ones. A retry begins again.

**Open.** End a page by time too, and seek to each key's newest version in the period.

**Test.** None, since only a time shows it.
