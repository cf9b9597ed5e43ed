# Rights as a lease

A node that was cut off served a revoked user without limit.

## The rule

A node serves named users for 15 s from when it *sent* a report that the metadata leader answered. One that cannot reach the leader asks it through the group's
voters. Followers [confirm](confirmed-reads.md) each answer, so a lease rests on no clock but its holder's.

A node starts without a lease. Each request reads the clock, since after a pause requests can run before any timer.

## Why users wait for the metadata group

Three nodes of five hear nothing from the other two, which are a majority of the metadata group. Those may be dead, or may be revoking a user.
The three cannot tell, so they serve in both cases or in neither.

| Other way | Why not |
|---|---|
| Half of the nodes renew each other's leases for an hour, and the command fails without a majority | This was built. The revoked user was served for that hour |
| The change is refused until a majority has promised to take it | The user is served just as long, and cannot be revoked anywhere |
| A voter passes on what is left of its own lease | This was built. A voter whose clock had missed a pause gave others a lease on withdrawn rights |
| Each range, or any metadata voter, renews | Those that are cut off would renew for ever |

## Cost

- Named users get `UNAVAILABLE` after 15 s without a metadata leader, which they did not in 0.7.0. The roles' certificates still work.
- A node whose lease has under 10 s left calls each metadata voter every 2 s, if the cluster has users. A voter that knows the leader passes that call on.
- A named user's request reads the monotonic clock a few times. This was not measured.
