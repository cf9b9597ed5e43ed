# A drain reported no replicas while some were on their way

**Found by** reading.

**How it showed.** `node drain` returned with 0 replicas, and `node remove` was then refused, since the node held one.

**Cause.** The count came from the directory, which hears of a new replica only after its range has added it. A move that had been planned before the drain also went on.

**Fix.** A draining node's count includes the replicas that ranges have been asked to add (`AskedReplicas`), for up to 10 s if no answer comes. A move to a draining node whose count is 0 ends.

A new metadata leader does not know what its predecessor had asked for. It waits for fresh reports, and `node remove` checks again.

**A mixed cluster.** No message or row changes.

**Test.** `RemovalTest.aNodeThatADrainReportsAsEmptyStaysSo`.
