# Rights as a lease

A node that was cut off served a revoked user without limit.

## The rule

A node serves named users for 15 s from when it *sent* a report that the metadata leader answered. One that cannot reach the leader asks it through the group's
voters. Followers [confirm](confirmed-reads.md) each answer, so a lease rests on no clock but its holder's.

A node starts without a lease. Each request reads the clock, since after a pause requests can run before any timer.

A change is answered once every node has it, or has lost its lease. The leader counts a silent node's 15 s from the last answer that it can have had: to its own report, through
any voter, or from an earlier leader. So a node that has long been dead delays nothing. A new user waits too, since [a silent node would refuse it for good](bugs/cut-off-node-answers-noperm-to-a-new-user.md).

## A pause that the clock misses

We had reasoned that only asking the metadata group for every request would do. But the node needs to hear only the *time*, and nearly every request already hears from another node.
So the lease also ends 15 s after the cluster time of the leader's answer.

| Request | What hears the time | Check |
|---|---|---|
| A read at the range's leader | [Its confirmation](heard-stamps.md) | The rights are looked up again before the answer, as before |
| A write at the range's leader | The same question, before the stamp | The attempt carries the lease's end in memory. Past it, the client is redirected, and its retry is admitted anew |
| A read through a gateway | The clock in the frame of the leader's answer | As for the first |
| A write through a gateway | The leader's stamp | The lease's end becomes the write's deadline. A false condition is checked like a read |
| A read as of a timestamp | Nothing would, so "now" is asked of its range first. Roles do not pay that | As for the first |
| A poll of a feed | Nothing need, so the node first calls the metadata voters, and takes the first answer | As for the first |
| A command of an admin user | The node asks the metadata leader, while it syncs the audit log | The rights are then current |

| Other way | Why not |
|---|---|
| Send the lease's end with each request, and have the follower check it | New fields in requests and in appends, which would wait for a final upgrade. A follower would need a way to refuse one entry |
| A deadline for Java's writes too | `EXPIRED` leaves a receipt, so a sound user's write would fail for good where cluster time jumps, as after an outage |
| Lower an attempt's expiry at the leader | Receipts go by the expiry, so a retry could be applied twice |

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
