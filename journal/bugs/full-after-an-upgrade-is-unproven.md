# A full with history was listed as unproven just after an upgrade

**Found by** a tester of the fixes to loads and feeds, on real processes. No release had it.

**How it showed.** In a new collection, `backup list` gave only its last second as restorable. The other moments could still be restored if they had keys.

**Cause.** Since [the fix for undated foundings](moment-before-the-cluster-existed-restores-empty.md), the cluster knew only that it had existed by the upgrade.

**Fix.** The start of any job that the cluster still lists counts as proof too.

**In a mixed cluster** a leader of 0.7.0 vouches as before.

**Test.** `BreaksInHistoryTest.aFullJustAfterAnUpgradeProvesItsPastByAnEarlierJob`.

**Cost.** None that is known. Without so early a job, the period stays unproven.
