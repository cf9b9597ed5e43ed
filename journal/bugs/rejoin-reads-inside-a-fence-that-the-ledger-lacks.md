# A rejoin chose a time at which a restore had already closed its keys

**Found by** seed 49 of the `free` scenario. `restore --rejoin` had closed the former source, and then could not read the writes to save: "that timestamp cannot be read".
Nothing was lost, but repeating the command gave the same error. The seed passed on later commits, by timing, and was replayed on the one where it had failed.

**Cause.** The planner avoids times inside a restore, and asked the ledger for them. The ledger's break is what backups need. It begins at the restore's baseline, once all ranges are
fenced and checked. But each range refuses reads from the moment that it raised its own fence. In the seed those were 28 ms apart, and the oldest retained time fell in between.
The check passes every deleted key, so on a real cluster they can be minutes apart.

The fork itself can fall there too, since continuous backup goes on meanwhile. Then a new job would fail in the same way until the retention had passed.

**Fix.** The planner takes a load to have closed its keys from its first check, which comes before any fence, until they open. That also covers one that was given up while it fenced,
which leaves no break at all. For such a time it compares every key, as it does for a time inside a restore.

| Option | Why it lost |
|---|---|
| Begin the ledger's break earlier | Backups of that time are complete and restorable, and manifests already say so |
| Let the ranges answer reads from before the baseline | They do not know it, and a new kind of entry would have to tell them |

The price is a comparison where a revert would have done, if the fork falls between a load's first check and its first fence.

**Test.** `RejoinTest.itForksJustAsARestoreClosesItsKeys`. No test has a load that is given up while it fences.
