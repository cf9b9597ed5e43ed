# `EXPIRE ... LT` of far deadlines never committed across ranges

**Found by** a tester of time and expiry, on real processes.

**How it showed.** Shortening two lifetimes of 1,000 years by a minute ended with `UNAVAILABLE`, on an idle cluster.

**Cause.** A vote is valid until the new deadline would overtake the stored one. Their difference was taken for nanoseconds, but from the year 2255 on it is milliseconds.

**Fix.** `Deadlines.whenItReaches` converts it. Only the vote changes, and the decision logs what the votes said, so replicas of a mixed cluster agree. A leader of 0.7.0 still votes the old way.

**Test.** `DeadlinesTest`.

**Cost.** None.
