# A get returned an older value than an earlier scan

**Found by** the tester of the record, in 0.5.0.

**How it showed.** After a lease move the former leader answered a scan. A later get, from a new leader that was slow to
apply, lacked a write that the scan had shown.

**Cause.** Any replica with a seal answered reads of the past, and a follower may apply a write before its leaseholder does.

**Fix.** Clients' reads of the past need the lease too. Backups still read from followers.

**Tests.** `SealTest.noReadOfThePastShowsAWriteThatALaterGetLacks`. The simulator now holds gets to what scans have shown.

**Cost.** A range without a leader no longer answers reads of the past.
