# A reboot beside absent nodes slows writes, and `status` gave no way out

**Found by** reading and the simulator, in 0.5.0.

**How it showed.** Three nodes of seven were absent, and held a range. A fourth rebooted. Writes to the healthy ranges slowed for
six minutes, and were refused for five. `status` said nothing of it until they were refused. The manual's way out, `node remove`,
is refused in just this state, since the range has no majority without those nodes.

**Cause.** The nodes that are present cannot tell dead nodes from ones that are cut off and still write. Those would go by the old
timeline, which has too few clocks left to be measured.

**Fix.** Only of the report. From a wait of 50 ms on, `status` names the absent nodes and two ways out: start them, or start empty
nodes at the addresses of those that are gone for good.

**Tests.** `WriteOrderTest.statusNamesThatWaitAndStartingTheNodesEndsIt` follows both. `aRebootInAPartitionSlowsNoWriteOfTheMajority`
has the wait as a known issue.

**Why the wait stays.** Until the holdover ends, absent nodes that are only cut off may acknowledge writes by the old timeline. No message tells the others of those.
So a later write here is in order only if it is stamped above all that timeline can show, and is revealed after the least. Without a majority of its clocks those
two bounds part with every second. After the holdover, a bare majority [still needs `node lost`](a-copy-and-its-original-keep-two-times.md): one of them may be a copy whose original
keeps the absent nodes writing for ever, and they would see just the same. `TwinsTest` has that run, so the four tests of the holdover cannot do without the word.

All of these were reasoned, and none was built.

| Cure | Why not |
|---|---|
| A new timeline at once | The two sides' times drift apart, and a client that reaches both sees its writes out of order |
| Trust [the mark of death](half-dead-roster-sets-time-back.md) | A node that is cut off gets it too |
| Accept `node lost` | Today a wrong word loses nothing unless a disk was also rolled back. Here a partition alone would reorder writes, and a node that is cut off looks lost |
| Give the rebooted member a clock from its peers' bounds | Others' bounds may rest on its old clock, and the new one can lie outside them |
| A shorter holdover | Every minority would stop writing sooner in a partition, and nodes of 0.5.0 would not keep to it |

**Cost.** None.
