# A standby kept the lost writes of a backup that was deleted before a repair

**Found by** following a lead of a tester of the operator's tools, in the simulator.

**How it showed.** A standby applied an incremental, whole or in part. That backup was deleted, and a repair then lost some of its writes. The standby
applied the next incremental, and was promoted with keys that its source no longer had. It also followed a chain that 0.7.0 had led on from lost writes.

**Cause.** An incremental takes no write back. The repair read the collection, saw no backup inside its window, and rightly let the chain go on. Only the standby
knew how far it had come, and nothing told it of the window.

**Fix.** Each backup and round records the windows of the repairs on record. If a standby's keys may be as of a time inside one, it compares them all with the newest
chain. Notes of lost writes count as windows too.

| Option | Why it lost |
|---|---|
| End every chain at a repair | A full of 40 TB after each repair, for a deletion that hardly ever happened |
| The log remembers the time of the newest deleted backup | A `backup delete` of 0.7.0 or a reindex forgets it, and a copy never had it |

**A mixed cluster.** The source records windows once all its nodes are upgraded. A standby whose metadata leader runs 0.7.0 ignores them.

**Tests.** `BackupsInRepairTest.aStandbyKeepsNoLostWriteOfABackupThatWasDeletedBeforeTheRepair`, and the two after it.

**Cost.** Some 80 bytes in each manifest for 30 days after a repair, and one listing for each step of a standby.

**Left.** It rests on the window. If [slow clocks end that early](slow-wall-clock-ends-the-window-of-loss-early.md), and the deleted backup lay after it, the standby is [told by the tag of its time](slow-clocks-hide-a-repair-from-a-standby.md).
