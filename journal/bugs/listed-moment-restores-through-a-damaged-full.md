# A listed moment was restored through a damaged full

**Found by** a tester of the fixes to collections, on real processes.

**How it showed.** `backup verify` noted a schedule's second full as damaged. The incrementals ran past it, so `backup list` still offered
the later moments. A restore of one took the damaged full, and failed.

**Cause.** Only the listing went by the notes.

**Fix.** A restore takes another chain to the same moment, if there is one without noted data. Otherwise it tries the damaged one, which may
spare its prefix. Leaving noted backups out altogether would have made an older state the newest.

**A mixed cluster.** The metadata leader decides. One of 0.7.0 takes the damaged full.

**Test.** `DamageNotesTest.aMomentThatIsStillOfferedIsRestoredRoundTheDamage`.

**Cost.** One listing for each restore, and for each reading of a collection's state.
