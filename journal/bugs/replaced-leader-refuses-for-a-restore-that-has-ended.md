# A leader that was replaced refuses for a restore that has ended

**Found by** reading, and then shown in the simulator.

**Cause.** A read of the past and the look-up for a watched write need no [confirmed lease](../confirmed-reads.md): what is sealed is the same under any leader, and the write is logged anyway.
But a fence's refusal speaks of the present. For up to a second, a leader that had been replaced answered `RESTORING` for keys that its successor had opened, and clients do not retry that.

**Fix.** That refusal, and the one of a closed cluster, wait for the followers' word. Without it the request is redirected.

**Test.** `FenceTest.aLeaderThatWasReplacedRefusesNothingForARestoreThatHasEnded`.

**Cost.** One round trip for each such refusal.
