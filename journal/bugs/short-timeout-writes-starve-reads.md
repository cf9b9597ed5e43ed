# One writer with a short timeout stopped all reads of a range

**Found by** the fourth tester of clients, before 0.6.0 was released.

**How it showed.** A range's followers were 80 ms away, and one client wrote steadily with a timeout of 100 ms. Another client's `GET` got `UNAVAILABLE` after 20 s.

**Cause.** [A read waits for writes whose clients have given up](unknown-write-lands-after-the-read-that-settles-it.md). It asked anew each time, and there was always such a write.

**Fix.** A read waits only for writes that had expired when it first found the lease. A client that gives up later cannot have sent it to learn the outcome.

**Tests.** `OverdueWriteTest.aStreamOfWritesThatAllBecomeOverdueStarvesNoRead`.

**Still open** if a commit takes over 400 ms, as the fifth tester of the fixes to the core showed with followers 600 ms away. The read is then sent away, and its
retry waits for newer writes. `evenIfACommitTakesLongerThanARequestWaits` is expected to fail. No cure was tried. A longer wait would only move the limit, and a read
that carried its first time would change the protocol. The wait itself stays, since without it a read can give a wrong answer.

**Cost.** None. Beside such a writer, a read still waits for up to one commit.
