# `backup copy --keep 6m` would have pruned a copy to six minutes

**Found by** a model that compared the command with `--copy-keep`, before any release had either.

**How it showed.** A schedule refuses an age below the time between its backups, since `6m` is usually meant as six months. The command took it, and would delete the copy's older backups at once.

**Cause.** The check needs a timetable, and the command has none.

**Fix.** It goes by the longest of the source's last four gaps between backups. Ages above two hours always pass, since the tiers leave gaps of months.

**Test.** `CollectionCommandsTest.aCopyIsNotPrunedToLessThanTheTimeBetweenTwoBackups`.
