# A damaged fingerprint in a copy is never mended

**Found by** the testers of schedules and of outside services.

**How it shows.** `backup verify` finds a flipped bit in a copy's `fingerprint`. The next `backup copy` exits with 0 and leaves it, so verifying goes on failing.

**Likely cause.** `CopyNotes` copies only what is absent. That holds for `proved` too.

**Open.** Check the copy's file, and replace one that fails its checksum.

**Test.** `SideFilesTest.aFingerprintThatVerifyFindsDamagedInTheCopyIsMended`, which is expected to fail.
