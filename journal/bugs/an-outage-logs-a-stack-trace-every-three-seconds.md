# An outage of the store logged a stack trace every three seconds

**Found by** reading the nodes' logs of `python3 -m faults.days --merge`.

**Cause.** After a failed call, the metadata leader asks its heirs whether they see the collection better. Their handler let the store's
error escape, and the server logs any error but a refusal as a defect. A schedule with `--merge` looks for workers every three seconds.

**Fix.** The handler answers that it sees nothing, which is what the leader made of the error anyway.

**Test.** `DestinationTroubleTest.anOutageLogsNoStackTrace`.

The same logs showed uploads that paused for eight more seconds after the outage. A change of leader had closed their client, and during an
outage that failure was counted against the store. It no longer is. That has no test of its own.
