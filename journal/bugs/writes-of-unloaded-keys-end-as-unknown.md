# Writes of unloaded keys end as `UNKNOWN`

**Found by** the tester of online restores.

**How it shows.** The collection is away, and 2,000 `SET`s of unloaded keys are in flight. About one in ten gets `UNKNOWN`, though it cannot have landed. With 50 in flight there was none.

**Likely cause.** `Operation.onUnloaded` retries until 200 ms before the timeout. A retry that waits in the node's window is sent later than that, and is in flight at the timeout.

**Open.** Once a write has been told that its key is not loaded, test the time that is left when it leaves the window, and allow for the node's own wait.

**Test.** `OnlineDamageTest.manyWritesOfUnloadedKeysAreRefusedForCertainWhileTheCollectionIsAway`, which is expected to fail.
