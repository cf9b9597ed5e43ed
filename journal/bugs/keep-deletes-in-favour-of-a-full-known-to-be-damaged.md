# `--keep` deletes in favour of a full that is known to be damaged

**Found by** a tester of the operator's tools, on real processes of 1e6324aa.

**How it showed.** A schedule was paused while it read a full back. A bit of that full changed, and `backup verify` noted it. After
`schedule resume` the older full was deleted, and no moment could be restored.

**Cause.** Readings were forgotten only after a pass that deleted something. Since [paused schedules stopped pruning](paused-schedule-prunes-after-a-restart.md),
one could wait for any time. No deletion looked at the notes of damage.

**Fix.** Any pass that asks for no more readings forgets those that it has. All readings, and the saved progress of one, lapse after a day without
another; that covers folding, and a store that refuses deletions. `Eraser` refuses an heir with a note, for every caller.
Forgetting after each failed pass would read the whole full again every hour, for as long as the store refuses.

**Cost.** One more listing for each deletion. A mended backup must be verified again. A reading that 0.7.0 began starts afresh.

**Tests.** `ReadBackTest.aReadingThatEndedDuringAPauseDoesNotCountAfterIt` and `damageThatVerifyingHasNotedOutweighsAnEarlierReading`. None covers the day's lapse.
