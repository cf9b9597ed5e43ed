# An overloaded source could not be paused

**Found by** seed 47 of the `switchover` scenario, whose second cluster admits one write at a time. It had been put down to saturation. No release had the bug.

**Cause.** Two things fed each other. A fence's request took its room from the backlog of clients' writes, so a full node refused it, and the walk began again. Meanwhile most ranges were paused and one was not.
A client's probe passed in that one, so it sent all its writes again, was refused, and probed at once. Counting applied entries showed it: 25 transactions a second before the pause, and 300 in it, of about 15 distinct ones. That kept the backlog full.

Every real pause and opening has such a moment, only shorter, and the storm comes just when the last ranges need the CPU.

**Fix.** Fences are admitted with the calls, which have their own room. A client that is paused again within half a second waits 10 ms before it probes, and twice as long each time, up to 160 ms.
Asking a node whether the pause has ended would be exact, but would add a round trip to every pause.

With only these changes the seed passes, on the commit at which it had failed. Later commits give that seed another story.

**Tests.** `BacklogsTest.anOverloadedClusterCanBePausedAndOpened`, and `PausedClientTest`.
