# A closed cluster collected the writes that its rejoin had to save

**Found by** the tester of repairs, by reading. A former source that waited for over `history.retention` could list only each key's last lost write, and perhaps not all deletes.

**Cause.** Nothing held its history until the rejoin began.

**Fix.** A closed cluster holds all that it has, until it follows or is reopened. It takes no writes, so its disks do not fill, but deleted values stay on them for that long. A nearly full disk ends the hold.
A source that never learns of its successor still collects: it cannot know that any write is lost.

**Test.** `ClosedHistoryTest.aClusterThatHasClosedKeepsEveryLaterVersionUntilItFollows`.
