# Mass deletes fill the disk

**Open.**

**Found by** reading, and then shown on a real process.

**How it showed.** A lone node on a disk of 512 MiB took deletes until the disk was full, and exited, in two runs of two.

**Cause.** Deletes are admitted below the floor of free space, but each takes space until garbage collection runs.

**An attempt.** Pacing deletes like other writes, and refusing them earlier, passed one real run. A test of a burst still failed with one small disk beside
two large ones, probably since that node was a follower. The change was left out, so it cost nothing.

**Tests.** None.
