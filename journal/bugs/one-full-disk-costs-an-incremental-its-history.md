# One full disk cost an incremental its history

**Found by** [the fault test](../checking-every-promise.md), on an overloaded machine. The manual described it, and 0.6.0 does the same.

**How it showed.** Another program filled one of four nodes' disks for 15 s. An incremental that was ten seconds old then held history
past the retention, so it failed and let go. Nothing could save that period afterwards, and letting go freed next to nothing.

**Cause.** [The rule](../full-disks.md) was made for a slow full whose history fills every disk. It treated all jobs and any one disk alike. But a full can be
run again, and the cluster serves without one node.

| Option | Why not, or why |
|---|---|
| Leave it: with the default retention it needs four hours without a backup | It gives up what cannot be replaced, for a fault that costs clients nothing |
| Let go only if that would free enough | The leader does not know how much of a store is held history |
| Never let go for one disk | That node could stay full for `history.max-hold`, and its ranges would have two replicas for two days |
| **Ten minutes for an incremental, while only one node is out** | Chosen. Rounds already get that much. A second node that is down or nearly full ends it at once |

**Tests.** `ProtectionTest.oneFullDiskLeavesAnIncrementalTheTimeToSaveItsHistory`, `butOnlyTenMinutes` and `andNoneOnceAnotherNodeIsDown`.
The fault test passed with eight kinds of disk fault before the fix (207,311 requests), and with a full disk, truncations and a power cut after it (105,934).
Both had six cores to themselves, so neither shows that the fix was needed.

**Left.** The history of a finished backup still goes at once. So did [that of a schedule between two runs](full-disk-ends-a-schedules-hold.md).
