# A survivor with a bad block stalls the repair

**Found by** a tester of `range repair`, on real processes of 0.7.0.

**How it showed.** The survivor had one flipped bit, and a full backup had every key. The repair did not end in 60 s, nor after a
restart. `status` advised the same repair again.

**Cause.** The first copy met the damage, when the new range had no other replica. That one still won elections, so `Diagnosis` took the range for alive.

**Fix.** A range whose only replica with data is damaged counts as dead, and its own node builds it again from the backups. That needs no new
row, so it applies to a repair that 0.7.0 left stuck. It comes too late where a second survivor has been retired, and never where one node is left.
There the survivor is read through before the plan.

Reading every survivor first lost: no range would open until the busiest node had read all of its own.

**In a mixed cluster** no survivor is read first, and a leader or builder of 0.7.0 still stalls.

**Test.** `DamagedSurvivorTest`.

**Cost.** With five replicas or one node left, the repair begins later by the time of that reading. We did not measure it.
