# A full by hand beside an unreadable manifest left a gap

**Found by** the third tester of the fixes to backups.

**How it showed.** The store failed to read the newest incremental's manifest, and the operator took a full. Once the store had healed, the 27 s between the two
could not be restored. `status` named the gap.

**Cause.** After a later full, such a manifest is left out. The schedule then took that full for the end of its backups, moved its hold there, and followed it.

**Fix.** While a manifest is unreadable, the end that the schedule's own row gives counts as well, if its history is retained. The hold stays there, and the next
incremental starts there. That one also passes through the full, so it can be restored whether or not the store heals, and the hold moves on with it.

**A design that lost.** Keeping the hold until the manifest can be read. One that is lost for good would hold history for all of `history.max-hold`.

**Tests.** `ScheduleHoldTest.soDoesOneByHand` and `aPausedScheduleKeepsItsHoldBesideSuchAFull`. Two more there show that a manifest which stays unreadable
stops no backup, and that `history.max-hold` bounds the hold.

If that full was also the first encrypted one, [the gap still opened](first-encrypted-full-past-an-unreadable-manifest-leaves-a-gap.md).

**Cost.** That incremental is larger. While a manifest stays unreadable, a schedule saves again what backups by hand have saved since its last run.
