# Idle Lettuce connections that had run a batch killed the node

**Found by** the tester of limits.

**How it showed.** Each connection ran one `MULTI` of 1,000 `SET`s, and stayed open. A node with 256 MiB of heap ran out of it at about 1,500 of the 4,096 connections that it admits.

**Cause.** A connection kept 1,024 boxed hashes until its next transaction, 120 KB outside every budget. One that never wrote also kept the answer to its greeting's inquiry for ever, with up to 4,096 hashes and 256 keys.

**Fix.** Hashes are plain arrays of at most 4 KiB, and go a second after the reply. Suspicions over 4 KiB are charged to a budget, and those of a greeting go after their minute. Without room, anything is suspected.

**Tests.** In `TrailsTest`: `aConnectionThatHasRunABatchKeepsLittleOnceItIsIdle`, `noFloodMakesItForgetAWriteOrPassItsBudget` and `watchesThatDoNotFitCastDoubtOnEverything`.
