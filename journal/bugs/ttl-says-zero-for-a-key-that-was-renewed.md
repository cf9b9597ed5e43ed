# `TTL` says zero for a key that was renewed

**Found by** a tester of the core, on real processes.

**How it showed.** A lock was renewed to 3 s every 50 ms. A node through which others asked for its `PTTL` was paused for 4 s, and then answered 0.

**Cause.** The gateway read the key, then asked for the time, and subtracted. The key never had that deadline at that time.

**Fix.** After asking for the time, it reads the key again, and counts from that time or the version's own, whichever is later. The version was the
newest then. Transactions that only read do the same. Asking for the time first would need it also for keys without a deadline. A read as of that
time could get `TOOOLD` after a long pause.

**Cost.** One more read for a key with a deadline.

**Test.** `RedisMeaningTest.aKeyThatIsRenewedWhileAGatewayIsPausedNeverSeemsToHaveRunOut`.
