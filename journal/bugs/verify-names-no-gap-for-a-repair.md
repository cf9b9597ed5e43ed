# `backup verify` named no gap for a repair's window

**Found** in one run, and then shown in the simulator.

**How it showed.** Rounds ran on across a repair. `backup list` left the window out and a restore refused it, but `backup verify` printed no gap.

**Cause.** Verifying worked out its gaps by itself, and knew only of the notes of lost writes.

**Fix.** `View.gaps` cuts out the same windows as the listing.

**Tests.** `BackupsInRepairTest.verifyingNamesTheWindowOfARepairAsAGap`, and `DamageNotesTest`.

**Cost.** A few more manifests are read.
