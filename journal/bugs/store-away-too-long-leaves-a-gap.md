# A store that is away too long leaves a gap

**Found** among the assumptions of 0.8.0. **It has no fix** but a new feature.

**How it shows.** The destination is away for longer than `history.max-hold`, or past the retention while a disk is nearly full. The moments in between can never be restored. `status` says so
before and after, and the schedule goes on from a full. `ScheduleHoldTest.aGapThatMaxHoldOpensIsNamedBeforeAndAfterTheNextFull` shows the end of a hold.

**Why.** Each restorable moment needs its versions kept somewhere. While the store is away they can only be on the nodes' disks, which are finite, and the outage has no bound.
So a cluster must in the end drop history, refuse writes, or write elsewhere.

| Way | Verdict |
|---|---|
| Keep history until a disk is nearly full | An operator can have that, by raising `history.max-hold`, also during the outage. It moves the limit and does not remove it |
| Refuse writes before a gap opens | It stops payments for the sake of past moments. It could only be a new option |
| Send rounds to a second destination | A new feature, and that store can be away too |

No present value is lost, and no restore gives a wrong state: a moment in the gap is refused.
