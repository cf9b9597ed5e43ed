# A switchover moved the service to a standby that could not back up

**Found by** the tester of switchovers. The command found a missing key or an unreachable bucket only after the move.

**Cause.** It checked no collection.

**Fix.** Before anything else, each of the standby's nodes opens every running schedule's collection with its key, and writes and deletes an empty file there. It adds a few requests to the store, outside the pause, and waits for `upgrade finalize`.

**Test.** `SwitchoverEndTest.aStandbyThatCouldNotBackUpIsRefusedBeforeAnyoneIsPaused`.
