# A paused schedule pruned after a restart

**Found by** a tester of collections, on real processes.

**How it showed.** A schedule with `--keep 25s` was paused, and the metadata leader restarted later. Of 13 backups, one was left.

**Cause.** Each new leader makes a pass, in case its predecessor was in the middle of one, and that counted `--keep` from the present.
A schedule whose runs all fail lost its restore points in the same way.

**Fix.** Ages count from the schedule's last success, and a paused schedule prunes nothing. Leaving the pass out would not do: the reading
back of a large full must go on under the next leader.

**A mixed cluster.** The metadata leader decides, and the rows are unchanged.

**Test.** `RestorePointsTest`.

**Cost.** None.
