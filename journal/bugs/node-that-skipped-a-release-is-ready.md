# A node that had skipped 0.6.0 was ready, though no peer could talk to it

**Found by** a tester, who took one node of a real cluster from 0.5.0 straight to 0.7.0, before that was released.

**How it showed.** The node answered nothing but `UNAVAILABLE`, and `status` called it down. Yet its `/readyz` answered 200 after
ten seconds, and its log had no warning. A rolling upgrade that is paced by `/readyz` would have stopped the next node, and with it every range.

**Cause.** Only calls looked at the release in a peer's hello. Links did not, so the node went on sending to its old peers, whose own links it
refused. To it they looked as if they were down, and a node must become ready without peers that are down.

**Fix.** A link now judges the hello too. It logs the reason, and remembers the peer until that answers with a later release. A node
that has just started is not ready while a voter of its ranges is such a peer, and `/readyz` names it.

**Tests.** `UpgradeGateTest.aNodeWhosePeerRunsAReleaseBeforeVersion06IsNotReadyUntilThatIsUpgraded`.

**Cost.** If most nodes are upgraded beside one that still runs 0.5.0, they serve but are not ready. Upgrade that one, or remove it.
