# A rejoin's file lacked the rows of a load that was running at the fork

**Found by** reading, while a seed of the `free` scenario was judged.

**How it showed.** A restore or import was under way at the fork, and completed on the former source. If its backups of the fork had been pruned, `--dropped` listed only the rows that were loaded after the fork. The job dropped them all.

**Cause.** The earlier rows are stamped before the fork, though no backup had them. With only the successor's backups to compare, they passed for rows that the successor had since overwritten or deleted.

**Fix.** For such a row, `BreaksAtFork` asks its range for the periods that contain the fork, and lists the row if it was written inside one. See [the design](../rejoin.md#listing-what-is-dropped).

**A mixed cluster.** A rejoin needs a finalized one.

**Test.** `RejoinTest.theRowsOfARestoreThatRanAtTheForkAreDroppedToo`.

**Cost.** At most one call for each range and page, and only without the fork's state.
