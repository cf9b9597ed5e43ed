# The proof ignored its rate beside traffic

**Found by** a tester who looked for the reason why `python3 -m faults.days --merge` never pruned.

**How it showed.** With `replication.check-rate` at 16 MiB, a pass over 42 MB took three and a half minutes. At 40 TB, raising the rate
as the manual says would have left a pass at 31 days, and a full would still have been exported every 35.

**Cause.** The audit was sure of only 256 KiB a second, and got the rest from the governor. The governor allows at most twice what was used
in the last quarter second. The audit pays for a page at once and then waits four seconds, so its allowance never grew. The
tests had too few requests for the governor to set any limit.

**Fix.** The audit's least rate is the operator's, up to 8 MiB a second. At first that held only while a proof steered it, and its own walk
still ignored the setting. Above 8 MiB the governor sees pages in every period, and can raise the rate.

**Tests.** `MergingScheduleTest.aPassKeepsToTheCheckRateBesideTraffic` and `theAuditKeepsToTheCheckRateBesideTrafficWithoutAProof`.

**Cost.** An operator who raises the rate now pays for it also when requests are slow.
