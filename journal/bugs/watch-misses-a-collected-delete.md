# `EXEC` ran after a delete of its watched key had been collected

**Found by** the tester of suspicions about the core, in 0.5.0.

**How it showed.** A key that had never been written was watched, set, deleted and collected. `EXEC` then wrote.

**Cause.** Such a key was watched from time 0, which the leader exempts from its check that the history since then is still
there.

**Fix.** `WATCH` takes a timestamp, reads the key as of it, and watches from then. The read keeps a write that is on its way
from landing below that time.

**Tests.** `WatchCommandTest.aKeyWithoutAValueIsWatchedFromTheTimeOfItsRead` and
`CollectionTest.aWatchNoticesADeleteThatHasBeenCollected`.

**In Java,** a program that passed 0 to `UnchangedSince` saw only the retained history. No right answer to that is possible while deletes are collected and a key without a version reads as timestamp 0:

| Order of events | The write must |
|---|---|
| Read the key as absent, set, delete, collect, write if unchanged since 0 | Fail |
| Set, delete, collect, read the key as absent, write if unchanged since 0 | Succeed, or a loop of read and write [never ends](exec-answers-nil-for-ever-after-an-old-delete.md) |

The leader has the same data and gets the same request in both. A client that remembered its reads could not tell either:
let a second thread read the key after the collection in the first row, and it does not know whose 0 it is given. Keeping
a trace of every deleted key for ever would let deletes free less than they must, and a filter of them would starve other
keys. Giving an absent key the time of its read would break `putIfVersion(key, value, read.timestamp())`. So the caller has to
pass the time of its read, as `WATCH` does.

Since 0.7.0 the client refuses 0, and `snapshot(keys)` gives the time of a read together with the conditions for it
(`ClientRetryTest.aWatchSinceTimeZeroIsRefusedWithTheRemedy`, `SnapshotTest`). Nodes still take 0 from a client of 0.6.0, whose manual
says what it means there: refusing it would have broken running programs in the middle of an upgrade.

Giving every get its time would have been free, from the clock's lower bound. But that time is in no log, and a power cut can put later
writes beneath it. The range's last stamp is safe, but in an idle range it is older than the retention. So a snapshot logs a seal, and is a method of its own.

**Cost.** Two more round trips for a `WATCH` of a key without a value. Such a watch fails once it is older than
`history.retention`.
