# A restore failed beside a stray collection

**Found by** the second tester of backups.

**How it showed.** A restore waited for its unmounted share. A backup by hand began a collection under the mount point, and the
restore failed for a missing file and lost its work.

**Cause.** An absence counted wherever some collection could be seen. Only backups knew the id of theirs.

**Fix.** A restore's plan keeps the id too. Each node compares it before it opens the chain and after a refusal (`Strays`), and waits
if it differs.

**Test.** `ScheduleHoldTest.soDoesARestore`.

**Cost.** Two small reads for each assignment. A restore whose collection was replaced on purpose waits until it is cancelled.
