# A tier kept only a damaged full, and deleted the sound ones

**Found by** a model that read the [tiers](../tiers-and-pins.md), before any release had them.

**How it showed.** A month had only merged fulls that were never proved, as when a proof takes weeks. The newest was damaged. Pruning kept that one, and deleted the rest without reading it.

**Cause.** Only a period's newest dependable full was kept beside its newest, and read back. Without a dependable one, neither happened.

**Fix.** The newest sound full then takes that place.

**Test.** `TiersTest.aMonthWithOnlyUnprovedFullsKeepsASoundOne`.
