# A page in memory hid the damage at which a replica had stopped

**Found by** one `bank` seed.

**How it showed.** A leader stopped at a damaged index page. It kept its lease and was never copied again, and `status` called the cluster whole.
Its range served nothing for the two minutes that the seed waited, while the log reported the stop twice a second.

**Cause.** A bulk scan had read the page before the damage, and the read-ahead still had it. Gets never look there, so they failed. The
examination that decides which replicas are damaged did, and found all well. So the replica was called sound just before its lease would have moved,
and stopped again. Each examination also kept that page from growing old.

**Fix.** An examination first drops what the read-ahead has of the segment. With only that change, the seed passes.

**Test.** `RocksFailureTest`.
