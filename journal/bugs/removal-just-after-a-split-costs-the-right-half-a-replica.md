# A removal just after a split cost the right half a replica

**Found by** the simulator: `addresses` seed 2010, at ae0092d9.

**How it showed.** In a rolling restart, one range took no write for 5.3 s.

**Cause.** Node 1 was a second behind, and had not applied a split. Balancing removed it from the left half, so it threw that replica away, and with it its way to the right half.
It then needed a copy of that. But node 2 had just stopped, and a range that is under a second old has [no confirmed state to copy](uncompared-leader-is-copied.md).
So the range waited for node 2. The copy was not slow, as had been guessed: it was never offered.

**Fix.** For two seconds after a split, its leader removes no voter that has yet to apply it. A voter that takes longer may be stalled for good, and is removed as before.

**Test.** `range.MembershipTest.aMemberThatHasYetToApplyASplitKeepsTheLeftHalfUntilItHasTheRight`.
