# A repair does not name an import that it cuts, if its survivors missed all of it

**Open.** Found by a tester, on five real nodes. It has no test yet.

**How it shows.** Stop node 3, complete an import, destroy nodes 1 and 2, start node 3, and repair. Of 8,000 rows, 6,000 remain. The others lie inside the reported
windows, but neither the plan, the report nor `job list` shows the job.

**Likely cause.** `Refoundings.cutWith` drops a forgotten job once any range has seen it end. It should name the lost spans that are exact only up to a time before that end.
