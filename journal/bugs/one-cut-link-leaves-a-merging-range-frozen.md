# One cut link during a merge left a range frozen

**Found by** the tester of the record, in 0.5.0.

**How it showed.** With the link between two leaders cut in the middle of a merge, the right range served nobody until the link
healed.

**Cause.** The left leader asks every voter for a thaw, but only the right leader acted on it.

**Fix.** A follower passes the request to its leader, and reports the thaw once it has applied it. Nothing thaws on a timeout,
which would give keys two owners. A request cannot circle, since each node that passes it on names a leader of a later term.

**Tests.** `MergeFailoverTest.theRightRangeServesAgainIfTheTwoLeadersLoseTheirLinkAtAnyPointOfAMerge`.

**Cost.** One more message for each follower and request, while a merge is being given up.
