# A repair sticks to a damaged backup

**Found by** a tester of the operator's tools, on real processes of 0d136f31.

**How it showed.** One bit of an old full was wrong, and `backup verify` had noted that. A restore did not need that full, but every repair failed on it.

**Cause.** A repair prefers an older full for the sake of its history, and chose that chain by rules of its own. They knew nothing of damage.

**Fix.** It starts from the chain that a restore takes, and reaches further back only through backups that are not in doubt.
Before it loads a longer chain, it compares that chain's fingerprint of its spans with that of the restore's. If they differ, or the longer one is damaged, it takes the restore's.
A survivor is not brought up to date through noted damage if a restore can go round that.

Going by the notes alone was the first plan. But damage may have no note, and nothing marks the chain before a full that was taken because a proof failed.

**Tests.** `BackupsInRepairTest.aRepairGoesRoundDamagedBackups` and the one after it. No test has two readable chains that differ.

**Cost.** A span that comes from the backups alone, and from an older full, is read twice more. That was not timed. Its history can be shorter than the plan said.
