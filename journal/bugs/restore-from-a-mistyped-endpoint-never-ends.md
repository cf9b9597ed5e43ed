# A restore from a mistyped endpoint never ended

**Found by** the tester of restores.

**How it showed.** The command hung, and the corrected one was refused because the first was "restoring some of those keys".

**Cause.** The manual ends any job by hand after 30 s at a collection that no job has reached. The code left restores out.

**Fix.** Restores follow the manual. `RestoreResourcesTest` had asserted the exception, and now has a short outage at a new
collection and a long one at a known one.

**Cost.** A first restore that is started during an outage of over 30 s must be started again.

**Test.** `DestinationTroubleTest.aRestoreFromADestinationThatNeverWorksEnds`.
