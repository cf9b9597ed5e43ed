# A write was stamped below an earlier one after a split

**Found by** a tester of splits and merges, on real processes.

**How it showed.** A lone node lost power after a split, and its wall clock came back an hour slow. In one run of two, a write during the replay was stamped
0.15 s below a confirmed one.

**Cause, fix and tests.** Those of [the same bug, made repeatable](write-during-replay-is-stamped-below-confirmed-ones.md).
