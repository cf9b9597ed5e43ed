# A late report of a moved lease raises an alarm

**Found by** `StatusTest.rangesOfWhichANewLeaderHasYetToHearAreNotUnavailable`, at 47c4e23c. Later changes shifted its timing, and it passed again without a fix.

**How it showed.** `status` called 16 ranges unavailable that had leaseholders.

**Cause.** Their leases had just moved. The metadata leader had heard the old holder let go, and counted three seconds from then by its own clock.
The new holder was slow to report. The first guess, slow elections, was wrong: all had ended ten seconds before.

**Fix.** The three seconds count only up to each live voter's last report.

**Test.** That test, which fails at that commit without the fix and passes with it. On today's code it passes either way.

**Cost.** A range whose live majority elects nobody is called unavailable up to one report later.
