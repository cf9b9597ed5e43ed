# Restored keys are refused as of their own version

**Found by** the tester of online restores.

**How it shows.** A get, scan or feed at a restored key's timestamp gets `TOOOLD`, as one that "may be from another cluster". It takes a new cluster that has drawn a tag of its source's ledger: one in 49, and more with each earlier failover.

**Likely cause.** `OnlineProcedure` stamps the birth with the old tag. The fork then changes the tag, and `Branches.tags` counts the old one as foreign from the birth on, the birth included.

**Open.** Count the birth itself as the cluster's own, or give it the new tag.

**Test.** `ManyFailoversTest.aRestoredKeyCanAlwaysBeReadAsOfItsOwnVersion`, which is expected to fail.
