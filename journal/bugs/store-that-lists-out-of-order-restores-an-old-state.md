# A store with unsorted listings restored an old state

**Found by** a tester of restores, on real processes with a mock of S3.

**How it showed.** In four of five orders, a restore exited with 0 and up to 500 of 600 keys missing. A backup to such a store waited without end.

**Cause.** The log's names count down, and the first name of a listing was taken for its newest entry.

**Fix.** A listing stops early only once 16 names have come in order, and otherwise reads the whole folder. A process remembers that for an
hour, since a versioned bucket may answer with one name a page. A store that sorted each page but not the whole would still mislead
writers, but not a restore, which [looks beyond the log](../beyond-the-log.md).

**A mixed cluster.** Nodes of 0.7.0 still believe the first name.

**Test.** `S3StoresTest.theFirstNameIsFoundInAStoreThatListsInNoOrder`. `DeleteMarkersTest` demanded that the very first look stop at its first
name, which is the bug. It now demands that of the second look.

**Cost.** None where a page has 16 names.
