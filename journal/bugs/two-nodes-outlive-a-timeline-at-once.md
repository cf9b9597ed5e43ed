# Two nodes that ended a holdover at once started it again

**Found by** `WriteOrderTest`, when another change moved its timing.

**How it showed.** Four nodes of seven had rebooted in a partition. After eleven minutes they still took no writes.

**Cause.** Their holdovers ended within a second. Two of them bound a new timeline, each saw the other's, and both gave up, as
they must. Those timelines then had to be outlived too. The trial before binding missed the rival, since it made room for a
timeline of its own that did not exist yet.

**Fix.** The trial allows no further timeline. Each node also waits 5 s for every answering node with a lower id, up to 35 s.
That left nodes whose holdovers had begun just that far apart. So an attempt now also gives way, before it binds, if its node was
asked in the last 10 s to measure another attempt's timeline. Each asks before it looks, so at least one of two gives way. This only
adds a reason to stop, and changes no proof.

**Test.** `WriteOrderTest.aMajorityThatRestartsDuringAPartitionWaitsUntilTheOthersMustHaveStopped`. Without the fix it failed for
one of twelve starting moments, and with it for none. `nodesWhoseWaitsEndAtOnceDoNotBeginThemAgain` failed for three of six
before attempts gave way.

**An option that lost.** Letting the higher id win is not safe: the other may have passed its proof already.

**Cost.** The wait is some seconds longer if the first node has restarted meanwhile, and 10 s longer each time that two
attempts both give way.

**Left.** An attempt that binds and then fails for another reason, such as its node's death, still begins the wait again. A node of
0.5.0 does not give way.
