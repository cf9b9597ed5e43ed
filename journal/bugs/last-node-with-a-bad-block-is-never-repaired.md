# A last node's bad block outlasts every repair

**Found by** a tester of the fixes to `range repair`, on real processes.

**How it showed.** Two of three nodes were destroyed, and the third had an unread bad block. The backups had been taken by hand, and the repair had no
`--from`. It succeeded. Two new nodes got no copy of the range, and the damaged key was unavailable. A repair with `--from` only printed the first report.

**Cause.** A last node is read through only if backups are at hand. Its new range has one voter and commits writes, so `Diagnosis.isStillborn` never holds.

**Fix.** A repair with `--from` now looks for known damage in ranges of one voter. It reads towards the damage from both ends, splits the keys
around it off, and stops that small range. A stalled only voter counts as dead, so the usual repair builds it from the backups and reports its window.

| Option that lost | Drawback |
|---|---|
| Always read a last node through | Without any backup, one bad block would then cost the whole range |
| Replace the whole range | All the writes that it has taken since would be lost |

**In a mixed cluster** it waits for the end of the upgrade.

**Test.** `DamagedSurvivorTest.theLastNodeTakesABackupThatIsNamedOnlyOnceTheDamageShows`.

**Cost.** Readable keys within that span go back to the backup too. With two bad blocks in a range, that is all between them. The two splits stay.
