# One writer with a short timeout stopped all reads of a range

**Found by** the fourth tester of clients, before 0.6.0 was released.

**How it showed.** A range's followers were 80 ms away, and one client wrote steadily with a timeout of 100 ms. Another client's `GET` got `UNAVAILABLE` after 20 s.

**Cause.** [A read waits for writes whose clients have given up](unknown-write-lands-after-the-read-that-settles-it.md). It asked anew each time, and there was always such a write.

**Fix.** A read waits only for writes that had expired when it first found the lease. A client that gives up later cannot have sent it to learn the outcome.

**Tests.** `OverdueWriteTest.aStreamOfWritesThatAllBecomeOverdueStarvesNoRead`.

**That was not enough** if a commit took over 400 ms, as the fifth tester of the fixes to the core showed with followers 600 ms away. The read was then sent away, and its
retry waited for newer writes. Since 0.7.0 a read waits [only for its own keys' earlier writes](../one-order.md), and for up to 4 s.
`readsAreNotStarvedEvenIfACommitTakesLongerThanARequestWaitsForALeader` shows it. A key whose every commit takes over 4 s still cannot be read while it is being written.

**Cost.** None. A read of the written key still waits for up to one commit.
