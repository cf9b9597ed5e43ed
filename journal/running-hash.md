# A running hash of what replicas apply

**Problem.** A replica that applied an entry differently, through a bug or bad memory, served until [the audit](replica-audit.md) came
by, which takes up to a month. That [had happened](bugs/restart-drops-a-receipt-and-a-retry-applies-twice.md): a lost receipt let one replica
apply a retry twice.

## What is hashed

Effects and not entries: equal logs were never in doubt. Each version, each new write's outcome with the values that it returns, each
cleared span, parcel and change of shape is folded into 64 bits. Bytes go through CRC32C, which the JVM does in hardware. The fold is
one-to-one, so a difference stays, and it is enough to compare now and then. A split gives the hash to both halves, a merge folds the
right one into the left, and a copy brings it along. The receipts that a replica keeps are left out, since replicas may keep different replies.

It cannot see what no entry touches: a value that changes in the store or the cache after it was applied, until a write reads it.
Only reading two replicas for every get would close that. The audit stays for it.

## How hashes meet

These were reasoned about, not measured.

| Option | Why not, or why |
|---|---|
| The hash in each append's reply | A follower has applied less than its leader, so the leader needs a history of hashes for every range. The last entry of an idle range is applied after the last reply |
| A log entry that carries the leader's hash | It doubles the entries of a range that is seldom written, and needs a history too |
| The leader asks about its newest entry, which no member has applied yet | Chosen. Each member notes one hash as it passes that index. A round costs six small messages in frames that ranges share, at most twice a second for a range that is written, and nothing for an idle one |

The leader tells all members what a majority has, and each judges itself. An accusation could arrive after its replica had been
rebuilt. A fact about an index cannot go out of date.

## Without a majority

Two replicas differ, and the third is away or has a third hash.

| Option | Why not, or why |
|---|---|
| Believe the leader | It is wrong half of the time, and its copy would then destroy the right data |
| Warn and serve on, as the audit does | The answers are known to be in doubt |
| Serve nothing until a majority forms | Chosen. If none can, `range trust` lets an operator choose |

A dispute is also what every real difference begins as, for the milliseconds until the third answer. Requests wait that out.

## Copies

A leader that differs could be copied before it was noticed, and the two would outvote the replica that is right. So a copy is offered only
once its index has been compared. Where no other voter can answer, or the range commits nothing without the copy, the leader
[sends an earlier state](bugs/uncompared-leader-is-copied.md). [Another entry](bugs/every-replica-of-a-range-is-said-to-differ.md) tells how an operator's choices are ordered.

Three things went wrong on the way:

- A copy that the range needed waited 2 s for a comparison, and a leader without a lease resigns after 1 s. The range never got its copy.
  `MembershipTest` showed it. That wait is now 150 ms.
- The leader waited for the answer of the very voter that needed the copy (6 of the first 61 seeds). A member that is being copied is no longer awaited.
- `range trust` used the replica's last answer, and in a range that commits nothing it has none (2 of about 100 seeds). It now needs none.

## Tests that failed with several range loops

That looked like a wrong answer, but it was the seed. Over 40 seeds, 30 of 1,480 cases of `RunningHashTest` failed with several loops, and 32 with one.

| The test assumed | On other seeds |
|---|---|
| Node 1 leads the metadata group | Another node does, and the group loses nothing |
| Node 3 dies after node 2 is found to differ, but before it is copied | It dies while the replicas are still in dispute, or node 2 is rightly copied and serves again |
| A leader that differs is not noticed before its follower's data is discarded | In one run of 80 it was. It then served nothing and was not copied, until an operator chose a replica |

The first two set-ups now force their order, and pass 60 seeds with one loop and 60 with several.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

The chosen replica takes over the lead, so a majority of the range's nodes must be running. The command is refused while a trusted replica
leads. So of two choices at once, one holds. If the chosen node is lost before it has been copied, choose another, even one that was said to differ.

A leader is copied only in a state that another replica has confirmed. If it is the only usable replica, it sends the last such state, and
the receiver applies the later writes itself. That can fail if the leader has restarted since, or if those writes include a merge or
a restore. `status` then says that the node `cannot copy` those ranges, and a range that needs the copy for its majority serves nothing.
Start their other nodes, or run `node lost` for those that are gone. Once no replica is left that could check the leader's last writes, it is copied
as it is, and logs a warning. To accept those writes sooner:
