# A restore listener that threw kept its client from following, silently

**Found by** the tester of suspicions about clients, in 0.5.0.

**How it showed.** A listener that reconciled through the blocking client, as the manual suggests, was called every second,
and every request was `UNAVAILABLE`. Nothing said why.

**Cause.** The listener ran on the client's loop, where a blocking call throws, and before the client had moved. The
exception was swallowed.

**Fix.** The listener runs on a thread of its own, whose requests go to the restored cluster. If it throws all the same, the
client logs that and names it in each error.

**Test.** `DisasterTest.aListenersRequestsGoToTheRestoredClusterAndItsFailureIsReported`.

**An option that lost.** Following whatever the listener does is simpler. But the Javadoc promises that the client stays,
and an application whose reconciliation has failed must not go on with acknowledged writes missing.

**Cost.** A listener no longer shares a thread with the client's callbacks.
