# A time comes again when a start ends an upgrade

**Found by** reading, and shown on real processes by a tester of fixes.

**How it showed.** Two of three nodes were upgraded from 0.7.0, and the third led the only range. A client read `SF.NOW`. All nodes lost power, and started on 0.7.1
with wall clocks an hour slow. In two runs of three the next write was stamped below that `SF.NOW`, by 2.9 and 4.3 s.
A run in which the third node came back on 0.7.0, and led the change, failed too. The 20 s hold [only if an upgraded node leads the change](../time-after-an-outage.md#in-a-mixed-cluster).

**Cause.** `TimelineChange.shownAheadNanos` waited 1 s in place of 20 if the upgrade had ended. But it can end during that very start, after 0.7.0 has shown times that no disk has.
By reading, `TimeSaves` had the same gap on a node that had not heard of the upgrade's end.

**Fix.** It has four parts:

- A node that knows of the upgrade's end, and may stamp writes, saves `present() + 2 * WIDTH_MAX` once beside its timelines. That is above all that 0.7.0 can have shown.
  The node gives it in `Surveyed`. A flag alone would leave out stamps that were ahead of cluster time.
- A start waits until the lowest such time among the answers, and at least 1 s. If no node has one, it waits 20 s.
- In a cluster that 0.7.1 founded, that time is 0.
- `TimeSaves` no longer counts an unsaved time as committed before the upgrade's end. The question waits for its seal.

**In a mixed cluster.** No entry changes. The new field is left out of `Surveyed` and of the saved timelines until the upgrade has ended, and a file without it opens.
The bug remains if a node of 0.7.0 leads the change, since that node does not wait. [The known issues](../../docs/known-issues.md) list it.

| Option | Why not |
|---|---|
| The same without the third part | 8 of 100 seeds of `outage` took no write in time. By one seed's log, the cluster had no established timeline when the power went. Probably a second attempt at the first timeline took the 20 s wait |
| Go by the release that a node knew at its start | It fails after a second power cut. Reasoned |
| `TimeSaves` always asks the voters | Those of 0.7.0 do not know the call. Reasoned |

**Tests.** `TimeAfterOutageTest.soDoesAStartThatEndsTheUpgrade` cuts the power twice, so that the upgrade ends first. Of the two tests after it, one shows that a later start
takes no long wait, and the other that a node in a mixed cluster shows no unsaved time.

**Cost.** A start that ends the upgrade waits up to 20 s, less the outage that the wall clocks show. One in the first seconds after the upgrade waits up to about 4 s in place of 1.
During the upgrade, "now" waits on a node whose ranges are [all stopped by full disks](now-waits-for-a-range-that-full-disks-have-stopped.md). Each node writes its timelines once more.

**A lead.** In a record of 30,779 requests across a rolling upgrade, one scan was stamped 1.8 µs below a `now()` that another client had already got. Both releases were
running, and no version lay between the two times. It was not traced or repeated, and has no test.
