# A drill on a former source took real writes

**Found by** the tester of what crosses between clusters, in 0.8.0.

**How it showed.** The former source was promoted for a drill while its successor served. A Java client that had been idle since before the switchover wrote there, and was confirmed.

**Cause.** Clients hold to the cluster's id, which a promotion keeps.

**Fix.** Until `declare-successor`, it serves [only clients that first met this opening](../one-role.md#whose-history-a-client-uses), and its `/readyz` fails.

**Tests.** `EarlierClientsTest.aFormerSourceThatIsPromotedForADrillServesOnlyNewClients`. Tests that read a promoted former source with their old client get a new one.

**Cost.** Java clients of 0.8.0 cannot use such a drill, and after a real failover they wait for the declaration.
