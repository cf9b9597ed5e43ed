# "Now" waits for a range that full disks have stopped

**Found by** a tester of the fixes to cluster time, on real processes. 0.7.0 did not have it.

**How it showed.** Another program filled two of three disks, and a `DEL` could not commit. `SF.NOW`, and `TTL` of another key in that range, got `UNAVAILABLE`
after 20 s. With twelve ranges that took a low `replication.check-rate`.

**Cause.** A node gives a time only [within a second of a committed entry](../time-after-an-outage.md). For that it sealed the range that was asked, or the one
that had last applied an entry. Full followers take a seal, but not one behind a write.

**Fix.** The node seals a range in which no write waits. If it leads none, it asks the range's voters to save the time beside their timelines, in a small file
that full disks do not stop. A new timeline hears a majority of them, so that is as good as an entry.

**A fix that fell short.** The first sealed a range that the node follows, or the metadata group. But a new timeline [need not hear that group](time-proved-by-the-metadata-group-comes-again.md),
so it helped only where the group had the range's voters.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before, and a start waits 20 s for that. An upgraded one cannot ask voters of 0.7.0 to save the time, so it still waits for a seal
if all its ranges are stuck. To give the time unsaved [is not safe](time-comes-again-when-a-start-ends-an-upgrade.md), since the upgrade may have ended without its knowledge.

**Test.** `TimeAfterOutageTest.nowDoesNotWaitForARangeThatFullDisksHaveStopped` and the two after it. The last also cuts the power, and fails if the voters save nothing.

**Cost.** While a node's ranges are stuck and it is asked for the time, each voter writes that file about once a second.
