# A refused round closed the bucket under other calls

**Found by** a model that tried take-overs on 0.7.1. `status` showed a `RejectedExecutionException`.

**Cause.** `OpenCollection` closed its client at a refusal, while folding still used it.

**Fix.** An opening counts its calls, and the last one closes it. A worker printed the same exception at the end of a many-days run, so a call on a closed
client now also fails in plain words, as one that may be tried again.

**Test.** `OpenCollectionTest`.
