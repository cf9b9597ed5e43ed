# Folded rounds piled up behind a worker

**Found by** `python3 -m faults.days --merge --continuous`.

**How it showed.** The collection grew from 84 to 104 MB on the last day. At the end it held 25 MB of rounds, from the last 45 s, though
incrementals had replaced nearly all of them.

**Cause.** A round goes once its replacement has been read back. Backups were read back one after another, and nothing was deleted until all that were
due had been read. A worker's answer takes seconds however small the backup, since orders and reports are files that each side polls. With an incremental
every 5 s, each pass left more for the next. With hourly incrementals it needs a backlog to show.

**Fix.** Workers get up to 16 backups at once. Nodes answer at once and have little memory for this, so they still get one.

**Test.** `FoldingTest`. Without the fix it had 19 rounds after 140 s, and with it at most 7 were counted in 300 s. A first version passed without
the fix, because its worker never paused.
