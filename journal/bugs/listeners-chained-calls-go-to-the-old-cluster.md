# Calls chained in a restore listener went to the lost cluster

**Found by** reading, before 0.6.0 was released.

**How it showed.** A listener waited for `get(key).thenCompose(... put ...)`. The put timed out, so the listener threw, and the
client never followed.

**Cause.** The listener's requests were recognised by its thread, but chained code runs on the client's loop.

**Fix.** Code that runs when one of the listener's futures completes counts as the listener's too. Code that it hands to
another executor does not.

**Test.** `StillframeClientTest.requestsChainedInARestoreListenerGoToTheRestoredCluster`.

**Cost.** None.
