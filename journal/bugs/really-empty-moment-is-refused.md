# A moment at which a cluster really was empty could not be restored

**Found by** the simulator: 4 of 600 seeds of `collection`, such as 300343 at `bf2c857d`.

**How it showed.** `backup list` called a moment before the cluster's first write restorable, and a restore of it was refused.

**Cause.** The guard against [the empty backups of earlier releases](backup-as-of-before-a-recovery-is-empty.md) judged every full
alike, also one whose cluster had never been recovered.

**Fix.** A full notes `sound_past` in its configuration if its cluster was not formed by `init --restore`, or was formed by 0.6.0 or
later. The guard lets those pass. Earlier releases ignore the field.

**Test.** `EarlierRecoveryTest.aMomentAtWhichAClusterReallyWasEmptyIsRestored`.

**Cost.** One optional field in the backup format.

**Left.** Such a moment in a full of an earlier release is still refused, since nothing tells it from a wrong one.
