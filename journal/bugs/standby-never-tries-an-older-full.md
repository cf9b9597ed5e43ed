# A standby never tried an older full

**Found by** reading, and by a tester of the operator's tools, on real processes.

**How it showed.** Two fulls were taken while a standby was paused, and the newer one lost a file. The standby tried that one for ever, and
`job promote --at-once` lost the writes of both.

**Cause.** A comparison always took the newest full, and no round could end before one that had failed.

**Fix.** Like a restore, it goes round noted damage. After every second failure it goes on to the next older full that is later than its own time, and follows that as far as the incrementals go. Such a round
remembers the time that some keys may have reached, in case it fails too. A promotion still waits for the newest state.

**A mixed cluster** tries only the newest, since 0.7.0 would forget that time.

**Test.** `StandbyTest.itGoesAsFarAsAnOlderFullIfTheNewestIsDamaged`.

**Cost.** With several damaged fulls, a new sound one can wait for its turn.
