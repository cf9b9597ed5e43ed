# One full disk of three refused every rollback

**Found by** the tester of the fixes to backups and replicas, before 0.6.0 was released. The check that a rollback fits had
brought it in.

**How it showed.** With one node out of room and writes working, `restore --replace` of one key was refused.

**Cause.** The check wanted room for every replica.

**Fix.** A replacement does not count the replicas of a minority that is already full.

**Tests.** `RestoreResourcesTest.aReplacementIsNotRefusedForOneDiskThatIsAlreadyFull`.

**Cost.** None that is known.
