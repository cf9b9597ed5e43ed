# `EXEC` committed, and a scan went on, across a repair

**Found by** a review of what the manual left to caveats, on real processes.

**How it showed.** A client watched a balance and read 150. A repair took it back to 100, and the guarded debit of 120 left -20. A scan whose
first page came before the repair added up to 260 of 200.

**Cause.** A range knew its windows of loss, but told only feeds. `UnchangedSince` passed any version that was older than its time, and a lost write leaves no newer one.

**Fix.** A client's read as of a time inside a window gets `TOOOLD`. `UnchangedSince` and the scan check of `run` are false if a window, or a restore from another
cluster, ended after their time. A later backup gives a moment inside a window only with `--accept-incomplete`.

The first design failed only conditions whose time lay inside a window. That is too little: a time before the window is no better, since the client may have read a lost write
afterwards. But a program may pass a version's own timestamp, which can stay older than the repair for ever. So a condition that names the present version exactly still holds.

That leaves `WATCH`, which names a version too. A client can watch 100, read a later 150, and find 100 back after the repair, with its old timestamp. So the gateway also
answers nil if [the tag of history](../ledger-of-history.md) has changed since the `WATCH`.

Two kinds of `EXEC` escaped that check at first, and both committed the debit in the simulator. One was sent just before the repair, and retried until the range opened. So each node counts its
`EXEC`s under way by their tag, and the repair builds nothing until every remaining node says that those of earlier tags have ended. The other was sent by a library on a new connection,
and inherited the cut connection's watches without their tag. Now the tag goes with them.

| Option for the first | Why it lost |
|---|---|
| The leaseholder refuses attempts that are dated before the repair | The client dates a write anew after each refusal |
| `WATCH` sends its time beside the version | It doubles the conditions, and an idle range must be sealed for every `EXEC` |
| The repair always waits one timeout | It lengthens every outage, though such an `EXEC` is rare |

The count costs an `EXEC` with watches two atomic additions, and a repair one call to each node. It waits, for up to the write's timeout, only if such an `EXEC` is stuck.

**In a mixed cluster** a leaseholder of 0.7.1 answers as before. Only the gateway's check waits for the upgrade to be final.

**Test.** `ReadsInRepairTest`, `WatchInRepairTest`, `WatchCommandTest`.

**Cost.** What a repair kept of a window can no longer be read as a state. Manifests list windows without spans, so the refusal of a restore covers healthy keys too.
