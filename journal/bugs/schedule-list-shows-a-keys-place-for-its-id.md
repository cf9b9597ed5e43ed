# `schedule list` showed `key-command:ID` until the collection had been read

**Found by** `KeyCommandTest`, which lost the race in CI.

**Cause.** The key's id came only from a reading of the collection, which each metadata leader makes half a second after it meets a schedule. The place of a
command's key holds the id, but nothing took it from there.

**Fix.** `ScheduleInfo` takes the id from the place, so the text and the JSON have it at once, also from a leader of 0.8.0.

**Test.** `ScheduleInfoTest`.
