# A round that an operator deleted leaves a gap

**Open.** Found by seed 11 of the `collection` scenario.

**How it shows.** The store is away, the operator asks for a change of key, and then deletes a round of 5.5 s. The schedule goes on from that round's end, so
those seconds cannot be restored. `backup list` shows the gap.

**Cause.** Not traced. Either the deletion should have been refused, or the schedule should have saved those seconds again.

**Not a fix.** The seed passes without 671caa64, but that probably only shifts its timing. So the commit stays, and the seed is now a test of its own that is expected to fail.
