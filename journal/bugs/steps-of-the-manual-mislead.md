# Steps of the manual mislead

**Found by** a tester of the operator's tools, who followed the manual on real processes of 0.7.0.

| How it showed | Cause | Fix |
|---|---|---|
| A promoted standby had no users | Only the page on security said so | It is a step of the promotion |
| A failover with `SIGTERM` lost 84 payments | There were no steps for a planned one | The tester's steps, which lost none, are in the manual |
| Nine seconds after a promotion could never be restored | The new cluster's chain begins with its first full | [That full now reaches back](time-after-a-promotion-is-lost-unnamed.md) |
| `replication.factor 5` on three nodes made every range short, with no reason given | No warning covered it | `status` warns |

**Test.** `ReplicationFactorTest`, for the last.
