# With half of the nodes dead, a power cut left cluster time behind

**Found by** the tester of the fixes to the core, before 0.6.0 was released. [An earlier
fix](two-wrong-clocks-of-five-move-cluster-time.md) had brought it in.

**How it showed.** Three machines of six had died and been repaired away, but not removed. After the other three were off for 30
s, cluster time lagged by that, and a read as of a time of day showed a later write.

**Cause.** Only a majority of all nodes' wall clocks could set the time, and dead nodes count among all.

**Fix.** Where no majority answers, and no silent node is a member of any range of those that do, time starts from the earliest
of their clocks.

**Tests.** `WallClockTest.deadNodesThatHoldNothingDoNotHoldTimeBackAfterAPowerCut`.

**Wrong guesses.** Taking the earliest answer whenever a majority is missing would let two wrong clocks of five set the time
again.

**Left.** Where a majority answers, a dead node still counts as a slow clock, so one real slow clock of three holds time back.
Counting only those that answer would let two fast clocks of five set it while two idle nodes are late. Telling the two apart
needs a stored record that a node is dead. `WallClockTest` has this as a known issue.

**Cost.** A minority that holds every replica, starts first and has only fast clocks sets the time. Answers to a survey are
longer.
