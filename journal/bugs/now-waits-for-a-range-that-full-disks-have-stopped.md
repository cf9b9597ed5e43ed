# "Now" waits for a range that full disks have stopped

**Open** where all of a node's ranges have stopped, and the metadata group has other voters. Found by a tester of the fixes to cluster time, on real processes. 0.7.0 did not have it.

**How it showed.** Another program filled two of three disks, and a `DEL` could not commit. `SF.NOW`, and `TTL` of another key in that range, got `UNAVAILABLE`
after 20 s. With twelve ranges that took a low `replication.check-rate`.

**Cause.** A node gives a time only [within a second of a committed entry](../time-after-an-outage.md). For that it sealed the range that was asked, or the one
that had last applied an entry. Full followers take a seal, but not one behind a write.

**Fix.** The node seals a range in which no write waits. If it leads none, it asks for a seal in the liveliest range that it follows, and in the metadata group, which full disks
do not stop. But a new timeline need not hear that group's majority, so it is asked only if it has the range's voters. Otherwise a time that the node gave could come again after a power cut.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.nowDoesNotWaitForARangeThatFullDisksHaveStopped` and `nowDoesNotWaitThoughFullDisksHaveStoppedEveryRange`. `norDoesItWhereTheMetadataGroupHasOtherVoters` is expected to fail.
