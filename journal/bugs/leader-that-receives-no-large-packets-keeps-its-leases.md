# A leader that receives no large packets keeps its leases

**Found by** the tester who recorded histories under faults.

**How it shows.** A range's leader loses packets of over 1,200 bytes. Writes of 4 KB through a sound node all end as `UNKNOWN`, and the leader logs nothing. Under a heavy mixed load it noticed after 9 to 16 s.

**Likely cause.** `LinkProbes` begins only once a link for replication has stalled. The write is lost on the gateway's connection, so the leader has nothing large to replicate.

**Open.** Let any stalled connection between nodes start the probes, or send each peer a large probe every few seconds.

**Test.** `PlacementLimitsTest.aLeaseholderThatReceivesNoLargePacketsGivesItsLeaseAway`, which is expected to fail.
