# A restore downloads a moved range again and again

**Found by** the tester of sixty nodes.

**How it shows.** Under traffic, placement moved a restore's replicas about 1,500 times, and the nodes downloaded 290 GB of a chain of 40 GB, fetches on demand included. Draining one node of four doubles the download.

**Likely cause.** `LoadWorker` keeps an extent whose replica has left its node. `BackupFeed` then alternates between parcels and the log, and each change opens the chain anew and drops what was read ahead.

**Open.** Give an extent back when its node has no replica, and ask whether a parcel can go before opening the backups. Move no range for balance while it has unloaded keys.

**Test.** `SlowedLoadTest.rangesThatLeaveANodeAreNotDownloadedAgainAndAgain`, which is expected to fail.
