# Withdrawn rights outlast a suspension

**Found by** a tester of the [lease on rights](../rights-as-a-lease.md), by reading. It was shown only in the simulator.

**How it showed.** Two machines were cut off, and suspended for a minute, in which a user was revoked. They served it when they woke.

**Cause.** The lease went by a loop's clock, which stops during a suspension. So up to 15 s of it were left.

**Fix.** It goes by the steady clock, as the ranges' leases do.

**A mixed cluster.** Each node reads only its own clock.

**Test.** `UsersTest.theTimeForWhichNodesAreSuspendedCountsAgainstTheirRights`.

**Cost.** Each check of a named user's rights reads three of Linux's clocks, and not one. This was not measured.
