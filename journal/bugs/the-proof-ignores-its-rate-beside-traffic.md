# The proof ignored its rate beside traffic

**Found by** a tester who looked for the reason why `python3 -m faults.days --merge` never pruned.

**How it showed.** With `replication.check-rate` at 16 MiB, a pass over 42 MB took three and a half minutes. At 40 TB, raising the rate
as the manual says would have left a pass at 31 days, and a full would still have been exported every 35.

**Cause.** The audit was sure of only 256 KiB a second, and got the rest from the governor. The governor allows at most twice what was used
in the last quarter second. The audit pays for a page at once and then waits four seconds, so its allowance never grew. The
tests had too few requests for the governor to set any limit.

**Fix.** While a proof steers the audit, its least rate is the operator's, up to 8 MiB a second. The audit's own walk is as before.

**Tests.** `MergingScheduleTest.aPassKeepsToTheCheckRateBesideTraffic`.

**Cost.** An operator who raises the rate now pays for it during a pass, also when requests are slow.
