# A closed cluster said that it was ready and healthy

**Found by** the testers of the operator's tools and of the console, in 0.8.0.

**How it showed.** A former source refused every request, with `/readyz` at 200 and no metric to say so. The console called a standby, a cluster under restore and a standby without a source "healthy".

**Cause.** All of them asked only about the nodes.

**Fix.** They show [the cluster's role](../one-role.md#readyz), as `status` does. `StillframeClusterClosed` pages, and the console warns of a standby that is two minutes behind.

**Tests.** `SiteTest.clientsAreRoutedByTheClustersRoleAndRestartsArePacedWithoutIt`, `ShutClusterTest.statusAndEveryNodeNameTheRole` and `AlertRulesTest`.

**Cost.** A standby's restarts must be paced by `/readyz?node`.
