# A node that returned made cluster time jump, and freed locks early

**Found by** the tester of the fix for [reboots beside a cut-off node](reboot-beside-a-cut-off-node-believes-a-jump.md), which caused it. No release had it.

**How it showed.** Four of five machines rebooted with slow clocks, saw no outage, and gave out a lock. The fifth returned, time jumped by the outage, and a second client got the lock.

**Cause.** The returning node ended the others' lag even where they were on no probation, and so had accepted lifetimes.

**Fix.** It does so only on a provisional timeline, and while their wall clocks are ahead of that. The first alone passed our test and failed the tester's script: clocks that are an hour slow give a provisional timeline without a probation. Otherwise the time lags on, as in 0.8.0, until `clock accept`.

**Test.** `CutOffWitnessTest.butItShortensNoLifetimeThatWasGivenMeanwhile`.
