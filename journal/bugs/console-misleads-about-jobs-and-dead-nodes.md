# The console misleads about some jobs and dead nodes

**Found by** a tester of the console, on real processes of 0.7.0.

**How it showed.** Each was seen once in Chromium. A dry run read "restore complete 100%". Of 14 jobs, a running one and the
newest, which had failed, were missing. A standby 20 minutes behind was "healthy". An import cancelled at 55% read 0%. A killed
node had "Disk free 0 B". An idle range showed 20 requests a second for minutes, also in `range list`. With two nodes of three
killed, the panels were empty.

| Cause | Fix |
|---|---|
| The page, like `job list`, ignored `dry_run`. It also ignored a standby's lag, and whether a disk's node lives | It shows them |
| Twelve rows were shared by unfinished and ended jobs | All unfinished jobs are shown, and the last twelve that ended |
| A load's size was known only while it worked | It is taken from the plan at any time |
| `RangeGauge` ignored a small change, even a fall to zero | That fall is always reported |
| The page waits 3 s, and the reason for having no leader comes after 15 | It gives the last call's reason |

A standby's lag does not change the badge of health, since nightly backups make a day's lag normal.

**Tests.** `ConsoleInTroubleTest` and `IdleRangeTest`. None covers the lag, the number of rows or a cancelled import's figure.
