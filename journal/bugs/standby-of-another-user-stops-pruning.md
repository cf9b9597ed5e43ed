# A standby that ran as another user stopped its source's folding and pruning

**Found by** the second tester of backups, before 0.6.0 was released. Closing a node's files to other users had brought it in.

**How it showed.** The standby's user was in the source's group, as the manual asks. The source could not read its hold, and deleted nothing.

**Cause.** The hold got the standby's own primary group.

**Fix.** A hold and its folder get the group of `manifests/`, where the writer may set that. They stay closed to other users.

**Test.** `DirectoryDestinationTest.aHoldGetsTheGroupOfTheManifestsSoThatTheirOwnerCanReadIt`.
