# `backup verify` without the key listed every round as a problem

**Found by** typing the runbook's `backup verify URI` at an encrypted collection.

**How it showed.** "The collection does not verify", and a line for each backup and round. That looks like damage, in the moment when one fears it.

**Cause.** The key is checked for each backup, since one collection can hold backups under several keys.

**Fix.** If no file could be read and the key is not the collection's, the command asks for the key, once.

**Test.** `CollectionCommandsTest.verifyWithoutTheKeyAsksForItOnceAndCallsNoBackupAProblem`.
