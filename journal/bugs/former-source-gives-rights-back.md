# A former source gave revoked users their rights back

**Found by** reading. No release had the bug.

**Cause.** No backup holds users, so a standby hears of no revocation. That was safe while only an operator put users there. Switchovers and rejoins left three kinds that nobody had put there:
a former source's own, those of a switchover that was given up, and those of a source that is reopened after its successor has served. A fourth fault had the same root: repeating a switchover after a
promotion by hand overwrote rights that had been narrowed since.

**Fix.** Such users are *doubted*. A switchover's opening or `user set` ends the doubt, and any other opening suspends them, as a repair of the metadata group does.

| Option | Verdict |
|---|---|
| Put the users into the backups | A revocation after the last backup would still be lost, and whoever can write a plain collection could make admins |
| Suspend them as the cluster becomes a standby | A named admin would lose its own switchover halfway, and could not switch back |
| **Suspend them as it opens** | A doubted admin can still steer the standby until then |

**Tests.** `SwitchoverTest.aFormerSourceThatIsPromotedGivesNoWithdrawnRightsBack` and the two before it, and one each in `RejoinTest` and `OwnStopTest`.
