# Wrong clocks ended holds in a collection

**Symptom.** On a machine whose clock was over a day ahead, `backup delete` deleted a backup that a restore was reading, and `backup merge` cleared another machine's
unfinished merge away. With a clock that was a day behind, a merge or a restore of an old moment wrote a hold that the owner took for expired.

**Cause.** Each side dated and judged holds by its own clock.

**Fix.** The newest backup shows a time that the owner has reached. A reader dates its hold by the later of that and its own time. The two commands judge by the earlier.
So in a collection that gets no more backups, a dead reader's hold stays, and the refusal names the file to remove. A renewal now reads the log's head too.

**Found by** reading. `HoldClocksTest` and a case of `OutageAgesTest` failed without the fix.
