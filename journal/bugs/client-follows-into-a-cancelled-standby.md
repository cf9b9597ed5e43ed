# Java clients followed a switchover into a cancelled, empty standby

**Found by** the tester of switchovers, in 0.8.0.

**How it showed.** A switchover was cut off after its commit, and the standby's job was cancelled. A client read "absent" there for a balance of 100, and had an increment confirmed.

**Cause.** The redirect names only a cluster, and a standby that had never been a source served again after a cancel.

**Fix.** A standby that has paused for a switchover closes before a cancel lifts its fence, and counts as erased. What is restored there next serves such clients only [once declared](../one-role.md#whose-history-a-client-uses). A client that a closed cluster refuses goes on looking back at its source.

**Tests.** `EarlierClientsTest`.

**Cost.** After a switchover that was given up, a cancelled standby opens only by a restore.
