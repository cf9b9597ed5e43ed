# The console misleads about some jobs and dead nodes

**Open.** **Found by** a tester of the console, on real processes of 0.7.0.

**How it showed.** Each was seen once in Chromium. A dry run read "restore complete 100%". Of 14 jobs, a running one and the
newest, which had failed, were missing. A standby 20 minutes behind was "healthy". An import cancelled at 55% read 0%. A killed
node had "Disk free 0 B". An idle range showed 20 requests a second for minutes, also in `range list`. With two nodes of three
killed, the panels were empty.

**Cause,** from reading the code. `console.js` ignores `JobInfo.dryRun`. `RangeGauge` ignores a small change, even a fall to zero.
The others are not traced. No fix has been made.

**Test.** `IdleRangeTest.aRangeThatHasGoneIdleShowsNoRequests` is expected to fail. The others have no test yet.
