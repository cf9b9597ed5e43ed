# A lifecycle rule emptied a copy unannounced

**Found by** the tester of outside systems.

**How it showed.** The copy's bucket expired its files, and `status` showed a lag of 0 and no warning.

**Cause.** Only the first collection's rules were read.

**Fix.** The copier reads the copy's once a minute. `status` and `backup copy` name a harmful one.

**Tests.** `ScheduledCopyTest.aRuleOfTheCopysStoreThatTakesBackupsIsNamed`.
