# A deletion overtook a new restore's hold

**Found by** the tester of repairs.

**How it showed.** `backup delete` had found no hold, and its next write was slow. An online restore of that full wrote its hold and opened. Both succeeded, and the keys never loaded.

**Cause.** Holds are files beside the log, so nothing put the two in order.

**Fix.** The deletion posts a notice before its last look at the holds, and the reader looks for notices after its hold. See [one way to delete](../one-way-to-delete.md). A restore begins about five requests later.

**Tests.** `HoldRaceTest`.
