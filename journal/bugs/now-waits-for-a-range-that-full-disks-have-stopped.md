# "Now" waits for a range that full disks have stopped

**Open** where all of a node's ranges have stopped. Found by a tester of the fixes to cluster time, on real processes. 0.7.0 did not have it.

**How it showed.** Another program filled two of three disks, and a `DEL` could not commit. `SF.NOW`, and `TTL` of another key in that range, got `UNAVAILABLE`
after 20 s. With twelve ranges that took a low `replication.check-rate`.

**Cause.** A node gives a time only [within a second of a committed entry](../time-after-an-outage.md). For that it sealed the range that was asked, or the one
that had last applied an entry. Full followers take a seal, but not one behind a write.

**Fix.** The node seals a range in which no write waits. If it leads none, and applies no other node's entries, it still gives no time. Any that it gave could come again after a power cut.

**In a mixed cluster.** A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.nowDoesNotWaitForARangeThatFullDisksHaveStopped`. `nowDoesNotWaitThoughFullDisksHaveStoppedEveryRange` is expected to fail.
