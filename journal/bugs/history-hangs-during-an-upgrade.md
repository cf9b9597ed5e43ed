# `history` hangs during an upgrade

**Found by** a tester of membership and upgrades, on real processes of 0.7.0.

**How it showed.** The command failed after 20 s with "malformed message: unknown kind of request". `scan --reverse` is refused at
once, and names the upgrade.

**Cause,** from reading the code. `RepeatableOperation.prepareFor` has no case for a scan that lists versions. So the old node
closes the connection, and the client tries again.

**Fix.** The client refuses at once, as for a reverse scan. The fix is in the client alone, and costs nothing.

**Test.** `UpgradeGateTest.aKeysHistoryIsRefusedWhileAnEarlierReleaseLeadsIt`, whose node only greets as 0.6.0 does.
