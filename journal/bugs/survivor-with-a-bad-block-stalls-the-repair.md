# A survivor with a bad block stalls the repair

**Open.** **Found by** a tester of `range repair`, on real processes of 0.7.0.

**How it showed.** The survivor had one flipped bit, and a full backup had every key. The repair did not end in 60 s, nor after a
restart. `status` advised the same repair again.

**Cause,** from reading the code. `LocalRepairs.buildOn` knows only the damage that has been met. The first copy meets the rest,
when the new range has no other replica. No fix has been made.

**Test.** `DamagedSurvivorTest.itsSpanComesFromTheBackup` is expected to fail.
