# Two nodes that ended a holdover at once started it again

**Found by** `WriteOrderTest`, when another change moved its timing.

**How it showed.** Four nodes of seven had rebooted in a partition. After eleven minutes they still took no writes.

**Cause.** Their holdovers ended within a second. Two of them bound a new timeline, each saw the other's, and both gave up, as
they must. Those timelines then had to be outlived too. The trial before binding missed the rival, since it made room for a
timeline of its own that did not exist yet.

**Fix.** The trial allows no further timeline. Each node also waits 5 s for every answering node with a lower id, up to 35 s.

**Test.** `WriteOrderTest.aMajorityThatRestartsDuringAPartitionWaitsUntilTheOthersMustHaveStopped`. Without the fix it failed for
one of twelve starting moments, and with it for none.

**An option that lost.** Letting the higher id win is not safe: the other may have passed its proof already.

**Cost.** The wait is some seconds longer if the first node has restarted meanwhile.

**Left.** Nodes whose holdovers began just that far apart can still meet, if they bind within a few round trips.
