# The metrics charged every write ten seconds for its arrival

**Found by** reading, during [the change to how writes are dated](write-lands-after-unknown-when-the-greeting-was-slow.md), before 0.6.0 was released.

**How it showed.** The `arrival` stage of `stillframe_write_stage_seconds` was seconds long on an idle cluster.

**Cause.** A node took a write's date for the time of its sending. Since [writes expire with their timeout](unknown-write-lands-after-the-read-that-settles-it.md),
the client dates them back.

**Fix.** The frame ends with the time of sending. It is not logged, and a node of 0.5.0 ignores it, so there the stage stays wrong for newer clients.

**Test.** `ClientRetryTest.aWriteTellsItsNodeWhenItWasFirstSent`.

**Cost.** Eight bytes in each write's frame.
