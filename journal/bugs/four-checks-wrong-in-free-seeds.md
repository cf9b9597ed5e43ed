# Four of the simulator's checks were wrong

**Found by** 2,000 seeds of `free` on b31de0e3, and 300 of `upgrade`. In each case the product did what its documents say.

| Seed | What happened | The check now |
|---|---|---|
| 20178 | After the upgrade was final, a node started the previous release on a snapshot from before its fence. The check wanted the features off | Excuses only a disk that replaced a fenced one. That node must get nothing new from a caller whose hello would let it in |
| 20481, 21072, and 273 of `upgrade` | All machines had rebooted in an upgrade. No range was under-replicated, but the status warned that there was no cluster time yet. A node was killed, and [the start waited for it](time-lags-beside-an-old-node.md) | Kills the node once that warning has ended. A final cluster is checked as before |
| 20753 | A former source cleared up after its merge, so the check looked at a collection that the successor had written to. It named no cluster for a moment that both cover | Names the backup's cluster if there are several |
| 20816 | An import was under way at the fork, and one of its rows was later deleted. The check took the row for the successor's, and missed the delete in the rejoin's file | Starts without loaded keys that the successor never had. So those that are live must be in the file |

**A wrong guess.** The first was put down to the probation's format 7, which is above the fence's 6. The trace has no probation.

Once, real nodes went through the first case. The others refused the hello of 0.7.1 and served on, and 0.8.0 then set the old disk aside.
