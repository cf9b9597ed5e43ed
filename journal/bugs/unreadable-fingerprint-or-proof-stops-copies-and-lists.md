# An unreadable fingerprint or proof stops copies and lists

**Found by** the testers of schedules and of outside services.

**How it shows.** The store cannot read an old full's `fingerprint`, in the source or the copy, as after a bad block or a move to an archive class. No newer backup is copied. If it cannot read an old merged full's `proved`, `backup list` shows nothing.

**Likely cause.** `CopyNotes` reads the file in both places to see whether it exists, and a failure ends the copier's step. `MergeProofs.isTrusted` throws, and the list asks for every backup's standing. Pruning and unreadable pins seem to stop in the same way.

**Open.** Make each such file a problem of its own backup, and go on. Count a proof that cannot be read as absent, with a warning, which only keeps more.

**Test.** `SideFilesTest.aNewFullIsCopiedThoughAnOldOnesFingerprintCannotBeRead` and `everyBackupHasAStandingThoughAnOldProofCannotBeRead`, which are expected to fail.
