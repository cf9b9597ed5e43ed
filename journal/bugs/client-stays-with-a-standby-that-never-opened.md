# A client stayed with a standby that never opened

**Found by** a tester that read the client beside the manual's table of cut-off switchovers. No release had the bug.

**Cause.** A Java client leaves as soon as the source has committed the move, which is before the standby opens. If the standby was then lost, the manual has the
operator `reopen` the source. But the client had dropped the source's addresses, so every application failed until it was restarted.

**Fix.** Until its probe has been served in the new cluster, the client asks the former one each second whether it is open, and goes back if so. A wrong "open" costs
only a second move, since the ranges decide. Once served it never looks back, because the former source may later be promoted for a drill.

Staying until the standby has answered would have been simpler. It would add a round trip between the sites to every switchover's pause, and was not built.

**Test.** `SwitchoverTest.aClientThatHasLeftForAStandbyThatNeverOpensComesBack`, and the one after it for the drill.
