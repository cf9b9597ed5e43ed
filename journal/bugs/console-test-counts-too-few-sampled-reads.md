# A test of the console counted too few sampled reads

**Found by** a run of CI beside other load: 17 sampled reads, where 5 to 15 were allowed.

**Cause.** The test was wrong. One read in sixteen is sampled, by its time, so of 170 reads the count falls outside those bounds in about one run of eleven.

**Fix.** It makes 3,400 reads, and allows the same share: 100 to 300.

**Test.** `SecureConsoleTest.readsAreTimedAndErrorsAreCounted`.
