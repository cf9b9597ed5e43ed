# A refused round closed the bucket under other calls

**Found by** a model that tried take-overs on 0.7.1. `status` showed a `RejectedExecutionException`.

**Cause.** `OpenCollection` closed its client at a refusal, while folding still used it.

**Fix.** An opening counts its calls, and the last one closes it.

**Test.** `OpenCollectionTest`.
