# Rights as a lease

A node that was cut off served a revoked user without limit. A lease from the metadata leader alone would end that, but would stop
every named user whenever the metadata group is down.

## The rule

A node serves named users for 15 s from when it *asked* a question that showed its rights to be current. Two answers show that:

- the metadata leader's, to the report that the node sends anyway;
- those of half of all nodes, itself included. Each sends its settings if they are newer. A node that knows its disk to be old does not answer.

A change of rights succeeds only once more than half of all nodes have saved it. So any half that is asked later holds one of them.
A node starts without a lease. Each request reads the clock, since after a pause requests can run before any timer.

## What it cannot do

Half of the nodes that are cut off together cannot tell a dead metadata group from one that goes on without them. They either serve in
both cases or in neither. We let them serve, and the command fails instead. It counts the nodes that the leader knows, so adding or
removing nodes during such a cut can let it succeed. It still names the unconfirmed nodes that have not been removed.

## Other ways, reasoned and not built

| Way | Why not |
|---|---|
| Each range renews rights with its lease | Two nodes that are cut off with a range would renew for each other for ever |
| Any metadata voter renews | One that is cut off with them would too |
| The command waits for the lease to run out | Every revocation would take 15 s while any node is down |

## Cost

- A node that reaches neither the leader nor half of the nodes refuses named users, even for ranges that it could serve.
- Without a leader, a cluster that has users makes a call from each node to every other, about every 5 s. Nodes without a lease ask every 2 s.
- A named user's request reads the monotonic clock a few times. This was not measured.
