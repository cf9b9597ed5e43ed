# Rights as a lease

A node that was cut off served a revoked user without limit. A lease from the metadata leader alone would end that, but would stop
every named user whenever the metadata group is down.

## The rule

A node serves named users for 15 s from when it *asked* a question that showed its rights to be current. Two answers show that:

- the metadata leader's, to the report that the node sends anyway;
- those of half of the witnesses, itself included. Each sends its settings if they are newer. A node that knows its disk to be old does not answer.

A change of rights succeeds only once more than half of the witnesses have saved it. So any half that is asked later holds one of them.
A node starts without a lease. Each request reads the clock, since after a pause requests can run before any timer.

## The witnesses

At first each node counted the members that it knew, and the leader those that it knew. After growth during a cut the two counts had no node in common.
Now the settings list sets of nodes, and a node goes by the last set in its own settings. When the members change, the leader adds a set.
A change of rights needs more than half of every listed set. An earlier set is dropped once more than half of it has saved settings that name a later one.

Removed nodes never answer, and may be half of a set. So it is also enough that every node that may serve data has saved the change.

## Without a leader

Half of the nodes that are cut off together cannot tell a dead metadata group from one that goes on without them. They either serve in
both cases or in neither. They serve for an hour, and the command fails and says so. Each answer of a peer carries what is left of its hour,
so a restart gains nothing. An hour leaves time to restart or repair the metadata group, and still bounds a revocation that nobody follows up.

## Other ways, reasoned and not built

| Way | Why not |
|---|---|
| Each range renews rights with its lease | Two nodes that are cut off with a range would renew for each other for ever |
| Any metadata voter renews | One that is cut off with them would too |
| The command waits for the lease to run out | Every revocation would take 15 s while any node is down |

## Cost

- A node that reaches neither the leader nor half of the nodes refuses named users, even for ranges that it could serve.
- Named users are refused after an hour without a metadata leader, and after a restart of all nodes until there is one.
- Without a leader, a cluster that has users makes a call from each node to every other, about every 5 s. Nodes without a lease ask every 2 s.
- A named user's request reads the monotonic clock a few times. This was not measured.
