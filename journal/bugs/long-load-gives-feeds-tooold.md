# A long restore or import gave feeds `TOOOLD`

**Found** before 0.7.0 was released, which listed it as a known issue.

**Cause.** A feed stays at its time for the keys that a job has closed, and nothing held that time's history.

**Fix.** A job that has run for a quarter of the retention holds what is retained, until about one retention after its end. The hold ends by itself, and gives way to a
nearly full disk and to `history.max-hold`. The job goes on then, and those feeds get `TOOOLD`.

**Not chosen.** A feed could read the loaded keys' state in place of their changes. It would miss a rollback's deletes, and the writes just before the fence.

**In a mixed cluster** a coordinator of 0.7.0 makes no such hold, and lets one expire.

**Test.** `ChangeFeedTest.aFeedThatKeepsAskingOutlastsARestoreThatIsLongerThanTheRetention`.

**Cost.** All keys' history is held as for a long backup, also where no feed runs, since nodes do not know of feeds.
