# The checker expected history that a repair had given up

**Found by** seed 20324 of the `free` scenario. The mistake was the checker's. No key's value was lost.

**How it showed.** After a repair, a replica lacked versions from 20 s before the loss, all since overwritten. That looked like lost data, and we first suspected a new compaction step.

**Cause.** The loss came 0.24 s after a full backup's time. The times, in seconds:

| The survivor's seal | The last incremental | The full | The loss |
|---|---|---|---|
| 40.044 | 40.404 | 40.408 | 40.647 |

The collection must not be ahead of the repaired range, and no incremental led from the survivor to the full. Across a gap the backups do not say
which keys were deleted, so `Builder` gave the survivor up and loaded the full. The report said so, with the source `backup` and a `history_from`
of 40.408, as the manual describes. `QuietRepair` assumed that a survivor is always used, and `ReplicaCheck` asked for all retained history.

**Fix.** For a span that the report gives as from the backups alone, the ledger expects exactly the state at `history_from` and every later version.
An older version is a fault too, and so is an answer to a scan from before that time. All other spans are checked as before.

**Test.** `LedgerTest`, and the seed, which takes 40 CPU-seconds and so is not in the suite.

**The plan was wrong too.** It did not look for a gap, so it announced `both` and a `history_from` of 0. It now asks the collection as `Builder` does, and also foresees that a survivor in the middle of
a restore which was undone is given up. `RepairPlanTest` compares the plan with the report. Damage that only reading shows can still turn `both` into `backup`.

**That was the wrong fix.** The survivor and the incremental reached to 4 ms before the full, so the checker had been right. [The repair now keeps that history](repair-gives-up-a-survivor-after-a-full.md), and the excuse is out of the checker.
