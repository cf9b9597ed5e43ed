# A node that is cut off keeps withdrawn rights

**Found by** the authors of named users. It was a documented limit of 0.7.0.

**How it showed.** Two nodes that were cut off with a range's majority served a revoked user for as long as the cut lasted, also after a restart.

**Cause.** A node went by its last settings until it heard of newer ones.

**Fix.** [Rights are a lease](../rights-as-a-lease.md) of 15 s. That entry has the cost.

**A mixed cluster.** Nodes of 0.7.0 keep the bug. Upgraded ones renew only from the leader until every node runs 0.7.1.

**Tests.** `UsersTest.nodesThatAreCutOffWithARangeStopServingARevokedUserAlsoAfterARestart` and the three after it; `python3 -m faults.users`.

The simulator's `rights` scenario noticed the lease's removal in 9 of 12 seeds, and a command that succeeds without a majority in 2 of 12.
Only `UsersTest` notices if peers do not renew the lease.

**The first fix had two holes.** A tester cut two of four real nodes off, and added a fifth to the others. `user revoke` then succeeded and promised 15 s,
but the two still took the user's writes 40 s later: they were half of the nodes that they knew of. And half of the nodes could renew each other's
leases for ever. The settings now name the witnesses, and peers renew for an hour at most.
Two tests that had been expected to fail show these: `UsersTest.aRevocationThatSucceedsAfterTheClusterGrewBindsThoseThatWereCutOffBefore`
and `aRevocationThatMostNodesLackFailsAndBindsThemWithinAnHour`. The second had asked for 15 s, which no rule can give that also serves users while the metadata group is down.

## What stays open

A cut-off half keeps withdrawn rights for up to an hour. `UsersTest` once demanded 15 s there, and was loosened.

A fix was built in which only the metadata leader renews the lease. It passed the strict test and `faults.users`, but its run of 200 seeds timed out, and no tester saw it,
so it was left out. It would refuse named users after 15 s without a metadata leader, since cut-off nodes cannot tell a dead group from one that is revoking.
