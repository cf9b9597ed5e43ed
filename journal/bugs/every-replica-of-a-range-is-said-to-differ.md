# Every replica of a range is taken out of service

**Found by** the simulator, in one of 2,400 seeds, of which two in five make one node misapply writes. **It is open.**

**How it showed.** Two ranges, born of splits during the faults, ended with three different running hashes, and never served again.
Replicas were marked as differing only after the seed's operator had begun to end disputes. No data was thrown away.

**Cause.** Only one node misapplied, so a second probably had a copy of its state; that part is not confirmed. A range that commits nothing
gets its copy [without a comparison](../running-hash.md#copies), as a new right half may. The operator then ran `range trust` for both
other nodes at once, and each replica lost to the other's verdict. `range trust` refuses a replica that is marked as differing, so nothing leads back.

**What would mend it.** A copy that was not compared should count as no witness until all voters agree. And `range trust` should be
ordered through the range's leader, or be able to take a mark back.
