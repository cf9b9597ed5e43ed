# A slow answer hid from a switchover that the clusters' times were apart

**Found by** `switchover` seed 104 at 2cd2c616. The standby lost power while the command looked at both clusters, answered 14 s later, and was opened with its time 12 s behind.

**Cause.** The command reads the source's time and then the standby's, and allows for all the time that both answers took. So a slow standby could be that much behind, and beside a slow source it could be that much ahead, which makes keys expire early.

**Fix.** A look that takes over a second is repeated, up to three in all. The last counts however long it took: refusing would keep an overloaded source from leaving. Clocks that move apart after the look are not noticed either.

**Cost.** At most two more pairs of calls, before the pause.

**The checker was wrong too.** The seed failed for a key that had expired at the source and was absent on its successor, whose time had yet to reach the deadline. A standby [deletes such keys as it opens](../../docs/disaster-recovery.md), so that nothing comes back.
`Payers` judged by the last cluster's time alone. It demands that a key is gone exactly if some source that had it reached its deadline, and tells a write's source by its timestamp's tag. With only that change the seed passes at 2cd2c616.

**Test.** `SwitchoverClocksTest`.
