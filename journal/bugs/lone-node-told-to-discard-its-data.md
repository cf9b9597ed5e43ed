# A cluster's only node was told to discard its data

**Found by** a tester, before 0.6.0 was released.

**How it showed.** The warning of damage in `status` advised an empty directory, although no other copy existed.

**Cause.** The exception gave the advice, and knows nothing of the cluster.

**Fix.** The errors of store and log no longer give it. A node sets its data aside by itself, and the manual covers a lone node.

**Tests.** `DamagedLogsTest.theOnlyNodeIsNotToldToDiscardItsData`.
