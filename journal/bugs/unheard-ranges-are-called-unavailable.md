# A new metadata leader called the ranges that it had not heard of unavailable

**Found by** a tester of scale, in 0.6.0.

**How it showed.** Three nodes held 20,000 ranges, and the metadata leader was killed. For 36 s, `status` called most of them unavailable, though they served.

**Cause.** A range with no word from a leaseholder for 3 s counted as having none. Nodes tell a new leader of 256 ranges at a time, and it could not know that more were to come.

**Fix.** A node numbers its news, and each report says how far the numbers go. A range without a word is *unknown* while one of its live nodes owes news.
It still counts as under-replicated, since rolling restarts wait for that count. A longer wait was not tried: any would be too short for a denser node, and would delay true alarms.
The leader learns no sooner than before.

**Tests.** `StatusTest`.
