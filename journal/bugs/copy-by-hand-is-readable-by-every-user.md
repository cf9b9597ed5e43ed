# `backup copy` made a copy that every user could read

**Found by** the tester of outside services.

**Cause.** The launcher took it for a quick command, without the umask of nodes and merges, and without the compiler that decrypts quickly.

**Fix.** It has a branch of its own. Commands that only add a pin or an entry keep the caller's umask, since the nodes must read those.

**Test.** `CollectionCommandsTest.aCopyIsClosedToOtherUsers`.
