# One failed part of a merge ended the other parts' hold

**Found by** reading [an earlier fix](failed-merge-stops-later-merges-and-pruning.md), and shown by a test. No release had it.

**How it showed.** One `backup merge --part` missed an input's file. Pruning then deleted the inputs from under the other part.

**Cause.** All parts share one hold, and any failure for good ended it.

**Fix.** Only a command that merges all slices ends the hold. A hold for each part would free nothing sooner, since a part that succeeds must keep its own.

**Test.** `MergeTest.aPartThatFailsLeavesTheOtherPartsTheirInputs`.

**Cost.** A failed merge in parts holds its inputs for a day, like one that was given up, unless it is deleted.
