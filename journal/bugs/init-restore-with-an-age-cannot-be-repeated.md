# `init --restore --as-of AGE` could not be repeated

**Found by** the tester of restores.

**Cause.** The command turned the age into a new timestamp each time, and the cluster knew a repeat by its timestamp.

**Fix.** The command uses the age as its request's id, and the cluster also knows a repeat by that. No call or row changes.

**Test.** `DisasterTest.repeatingTheCommandWithAnAgeAnswersWithTheSameJob`.
