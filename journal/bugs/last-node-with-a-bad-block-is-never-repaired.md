# A last node's bad block outlasts every repair

**Found by** a tester of the fixes to `range repair`, on real processes.

**How it showed.** Two of three nodes were destroyed, and the third had an unread bad block. The backups had been taken by hand, and the repair had no
`--from`. It succeeded. Two new nodes got no copy of the range, and the damaged key was unavailable. A repair with `--from` only printed the first report.

**Cause.** A last node is read through only if backups are at hand. Its new range has one voter and commits writes, so `Diagnosis.isStillborn` never holds.

**Open.** Two ways were reasoned through, and neither was built:

| Option | Drawback |
|---|---|
| Always read a last node through | Without any backup, one bad block would then cost the whole range |
| Let a later repair replace a damaged range of one voter | That range serves. It must be stopped first, and the writes that it has taken since would be lost |

**Test.** `DamagedSurvivorTest.theLastNodeTakesABackupThatIsNamedOnlyOnceTheDamageShows` is expected to fail.
