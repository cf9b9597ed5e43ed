# A late claim closed the source after the way back

**Found by** the tester of switchovers, in 0.8.0.

**How it showed.** The standby's site could not reach the bucket during a switchover and the way back. When it could again, the source closed for its own standby.

**Cause.** A declaration gave up after 5 s, but its work stayed queued. And any claim that was new since the first look counted, whatever its fork.

**Fix.** A claim counts only if its fork is after the cluster's last birth. Work that `Archives.callWithin` has given up makes no further request, which also holds for a schedule's take-over. One that is on its way can still land. A declaration that went ahead without its claim makes it later, while the cluster still serves as that successor and its metadata leader lasts.

**Tests.** `ClaimsTest.oneThatArrivesAfterTheWayBackStopsNothing`, `aDeclarationThatHasTimedOutWritesNoClaimLater` and the two after it.
