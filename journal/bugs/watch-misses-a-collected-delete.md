# `EXEC` ran after a delete of its watched key had been collected

**Found by** the tester of suspicions about the core, in 0.5.0.

**How it showed.** A key that had never been written was watched, set, deleted and collected. `EXEC` then wrote.

**Cause.** Such a key was watched from time 0, which the leader exempts from its check that the history since then is still
there.

**Fix.** `WATCH` takes a timestamp, reads the key as of it, and watches from then. The read keeps a write that is on its way
from landing below that time.

**Tests.** `WatchCommandTest.aKeyWithoutAValueIsWatchedFromTheTimeOfItsRead` and
`CollectionTest.aWatchNoticesADeleteThatHasBeenCollected`.

**Still open.** A Java program that passes 0 to `UnchangedSince` sees only the retained history. Failing it would break every
such program as soon as anything is collected. `CollectionTest` has that as a known issue.

**Cost.** Two more round trips for a `WATCH` of a key without a value. Such a watch fails once it is older than
`history.retention`.
