# `history` hangs during an upgrade

**Open.** **Found by** a tester of membership and upgrades, on real processes of 0.7.0.

**How it showed.** The command failed after 20 s with "malformed message: unknown kind of request". `scan --reverse` is refused at
once, and names the upgrade.

**Cause,** from reading the code. `RepeatableOperation.prepareFor` has no case for a scan that lists versions. So the old node
closes the connection, and the client tries again. No fix has been made.

**Test.** `UpgradeGateTest.aKeysHistoryIsRefusedWhileAnEarlierReleaseLeadsIt` is expected to fail. It shows that the client sends
the request to a node that greets as 0.6.0, but not the wait.
