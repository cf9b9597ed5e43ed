# Reusing a key's array reordered later writes

**Found by** the tester of clients, in 0.5.0.

**How it showed.** A thread wrote one key three times, and reused the first write's array once that had completed. The
second value stayed.

**Cause.** The map of each key's queue kept the first write's `Key` for as long as any write of that key was queued. Once
changed it matched nothing, so the third write followed nobody.

**Fix.** The client works on [its own copy](abandoned-put-writes-the-next-value.md) of each write.

**Test.** `EndedWriteTest.reusingTheKeyOfAFinishedWriteDoesNotReorderLaterOnes`.

**Cost.** That of the copy.
