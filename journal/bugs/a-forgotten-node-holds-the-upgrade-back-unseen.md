# A forgotten node held the upgrade back unseen

**Found by** a model that followed the manual's upgrade from 0.6.0.

**How it showed.** `status` and `node list` looked the same before, during and after the upgrade. A node that was left out would have
kept pruning, deadlines and the one order off, with no sign of why.

**Cause.** The warning named only nodes that were down, and kept quiet while any node of the previous release ran.

**Fix.** It names the running nodes that report the previous release. A node that has not yet reported to a new leader is not named.

**Cost.** `status` warns during an ordinary upgrade. A metadata leader of 0.6.0 writes the status itself and cannot warn, so the manual
also has the operator look at that node's log.

**Test.** `UpgradeGateTest.statusNamesARunningNodeThatWasLeftOutOfTheUpgrade`.
