# A time comes again when a start ends an upgrade

**Open.**

**Found by** reading, and shown on real processes by a tester of fixes.

**How it showed.** Two of three nodes were upgraded from 0.7.0, and the third led the only range. A client read `SF.NOW`. All nodes lost power, and started on 0.7.1
with wall clocks an hour slow. In two runs of three the next write was stamped below that `SF.NOW`, by 2.9 and 4.3 s.
A run in which the third node came back on 0.7.0, and led the change, failed too. The 20 s hold [only if an upgraded node leads the change](../time-after-an-outage.md#in-a-mixed-cluster).

**Cause.** `TimelineChange.shownAheadNanos` waits 1 s in place of 20 if the upgrade has ended. But it can end during that very start, after 0.7.0 has shown times that no disk has.
By reading, `TimeSaves` has the same gap on a node that has not heard of the upgrade's end.

**A plan, not tried.** A node that knows of the end, and is on an established timeline, saves the present time with a flag beside its timelines. A start takes the short wait only if
some node answers with that flag. `TimeSaves` always asks the voters. Going by the release that a node knew at its start would fail after a second power cut.

**Test.** `TimeAfterOutageTest.soDoesAStartThatEndsTheUpgrade` is expected to fail. It cuts the power twice, so that the upgrade ends first.
