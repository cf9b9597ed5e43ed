# An empty line after a stall made a later Redis write fail

**Found by** the fourth tester of the fixes to the core, before 0.6.0 was released.

**How it showed.** A node stood still for 1.5 s, and a client then sent an empty line. Its next write, 20 s later, got `UNAVAILABLE`.

**Cause.** [Input that a stall has held up](closed-connections-write-lands-after-a-freeze.md) stays in doubt until a reply is taken. An empty line has no reply.

**Fix.** The doubt ends when that input turns out to hold no command. A command that begins then, and takes 20 s to arrive, has used up its time and is still refused.

**Tests.** `ClosingTest.anEmptyLineThatWasHeldUpDoesNotAgeALaterWrite`.

**Cost.** None.
