# Damage that nobody had read failed a standby's first load

**Found** among the known issues of 0.8.0.

**How it showed.** One bit of one incremental was wrong. The load failed and erased its rows, and the operator had to verify the whole collection before a new standby could start.

**Cause.** Only a standby that followed already could go round a backup.

**Fix.** `FirstLoad` blames the backup whose file failed, chooses the newest state without it, and compares every key with that under a new fence token. So rows of later
backups go, and late ones are refused. The job stays in its loading phase until then, because an unfinished round of a following standby may be undone and opened, and here there is
no exact state to go back to. It then follows, and names the damage in `status`. It still fails if no state is sound, or if it was promoted `--at-once` for the later time.

**A mixed cluster.** It waits for the upgrade to be final, since an older leader would resume the load with the other backups.

**Tests.** `StandbyTest`, the three that begin with `aFirstLoad`.

**Cost.** The comparison has no checkpoints, so a new coordinator starts it again.

**Left.** `backup list` offers a period until something has read its damage: a listing reads no data, and damage can come after any reading. Reading all backups in the
background would shorten that time and not end it. It is a new feature, with 40 TB of downloads for each pass; scheduled drills and `backup verify` do it on request.
