# `history --from` left out what the other cluster had written

**Found by** reading it beside switchovers. No release had it.

**How it showed.** After a switchover there and back, a key that had been changed and deleted at the other site ended with its old value. After one switchover, its history began there.

**Cause.** It read the backups of one cluster.

**Fix.** It reads each tenure that the ledger leads back through, up to the time at which its successor left it. A key also shows once at each birth, with the value that it had then.

**Left.** If a successor's time was behind, the versions between the two times are left out, since they would sort after later ones. `--cluster` shows them.

**Test.** `SwitchoverTest.aKeysHistoryInTheBackupsGoesThereAndBack`.
