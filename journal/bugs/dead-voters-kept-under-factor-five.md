# With a factor of five on three nodes, a replaced id stayed a voter

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** After one disk was replaced, ranges had four voters, of which one could never return. The next lost
disk ended the cluster.

**Cause.** Repairs filled a range up to the factor with voters that were leaving, since one might come back.

**Fix.** Removed and replaced voters leave whatever the factor, down to three voters. So does a long dead one that makes
the number even.

**Tests.** `FitnessTest.underAFactorOfFiveThreeNodesSurviveOneNewDiskAfterAnother`.

**Cost.** None that is known.
