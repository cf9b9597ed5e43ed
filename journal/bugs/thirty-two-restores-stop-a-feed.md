# Thirty-two restores stop a feed

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** With 32 restores unfinished, a feed of all keys got all 20 writes before their spans, and none of 20 after
them. Those came once one job was cancelled. With 31 it stopped in one run of two.

**Cause,** from reading the code. `FeedCursor.tryLeaveBehind` ends the pass at 64 stretches, and each closed span takes at least
two.

**Fix.** That limit is gone. The limit of 32 unfinished jobs already bounds the cursor.

**In a mixed cluster** a node of 0.7.0 answers as before. The cursor's format is unchanged.

**Test.** `ChangeFeedTest.otherKeysChangesKeepComingBesideManyRestores`.

**Cost.** A cursor can be a little longer.
