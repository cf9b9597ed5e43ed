# Raising the factor during a merge left a range short

**Found by** the tester who followed up leads from reading the edges, in 0.5.0.

**How it showed.** One range stayed at three replicas.

**Cause.** A merge first moves one range to its neighbour's nodes. That move would not remove a voter below the new
factor, so it never ended, and it kept placement from repairing its ranges.

**Fix.** A move goes down to its own target, though never below three voters.

**Tests.** `FitnessTest.aMergeEndsAlthoughTheFactorRisesMeanwhile`.

**Cost.** None that is known.
