# Branches of history, and tags in timestamps

**The problem.** A former cluster that runs on, and lost nodes whose clocks were ahead, give timestamps that this cluster reaches too. A feed that was resumed from one
[went on over 50 lost writes](bugs/timestamp-of-another-history-passes.md). [The earlier proof](breaks-in-history.md) said that no node can refuse such a request, since it has
the same bytes as a good one. So the bytes had to differ.

**The design.** History is a tree of *branches*, like PostgreSQL's timelines. Each has an id, a parent, the parent's time that it forked at, the time at which it opened, and a tag from 1 to 49.
A microsecond has 50 slices of 20 ns, and a branch stamps and shows times only in its tag's slice. A node refuses a timestamp whose tag is that of another cluster's branch, or of an own branch that had ended by then.

The list of branches is part of the settings. Those already reach every node, last through restarts and the loss of the metadata group, and are awaited by a repair. It also goes into every manifest.
A cluster's first tag is a hash of its id, so a cluster that never forks stores nothing.

| Fork | Steps |
|---|---|
| A restore from another cluster | It learns the source's branches when it is planned. Before its keys open it adds its own, and tells the live nodes. The tag changes only if another cluster has it |
| A repair, [for each of its plans](bugs/repeated-repair-makes-no-branch.md) | It adds a branch with a new tag, and waits until every node has that. Only then does it set the time from which the old tag is refused, and wait again. So no survivor's stamp is refused |

## Options

| Option | Why it lost |
|---|---|
| Refuse all time before `declare-successor` | Redis users never run that, the former cluster can outlive it, and it does nothing for repairs |
| A longer timestamp, or a token beside it | Every program that stores a timestamp as a number would break |
| One exact ending of three digits for each history, 330 in all | Commit stamps already used their last eleven bits to name their coordinator. Both at once leave one stamp in 256 microseconds: 3,900 commits a second for a node |
| Four of those eleven bits as the tag | It changes no format, but subtracting a second from a timestamp changes its tag, and a program's own time would be refused once in 16 for each ancestor |
| Every cluster takes only its own tag | Every program that passes nanoseconds from its own clock would fail at the upgrade. Restored clusters do it, as told below |
| Keep the refused tags in each range's fences | A repair must change the tag everywhere, since a time from one range is used in all. And healthy ranges would still take the lost nodes' times |

All of these were reasoned, and none was built.

## Branches that no backup lists

At first a restored cluster refused only the tags that it knew. So it took those of another restore of the same backups, of a repair that its source had after the last backup, and,
from the second day, of a source without tags. Now it refuses all tags but its own. A program that passes stray nanoseconds then fails at nearly every try, and so in the first drill. Before, it failed at one try in 50.
A successor that finds its rival to have its own tag takes a new one.

No design ends the rest, so it is an assumption. Two clusters that restore one backup may share nothing else: the collection can be read-only, or a copy. Each picks its timestamps from the same
numbers, which must stay close to nanoseconds, so some pairs pick alike, and then the two requests have the same bytes. More tags would make that rarer, at the price of commits a second.
Claiming tags in the collection would fail where it is read-only, and daily drills would use them up.

## Commit stamps

Two coordinators that add to one key must never choose the same timestamp. A slice has eight odd values, and eight microseconds give 64 *lanes*, which node ids share out.
Coordinators of one lane wait for each other on such a key, as those with the same eleven bits did.

At the end of an upgrade both schemes run for a moment. Two nodes at 10,000 commits a second on one key would then tie about once in ten seconds, so that cannot be left to chance.
A try with a lane has an even coordinator's id, which 0.7.1 never made, and shares no key with a try of the old kind.

## One owner

Whether history was whole at a time was pieced together from job rows and five tables by `ReadTimes`, `Provenance` and `LostWindows`, each with its own idea of a period. Ranges and feeds had a third, `ClosedPeriod`.
Now there is one entry, `Break`: a span, a period and a cause. `Ledger` alone reads the rows, and gives them as one value, `Breaks`, whose rules need no cluster to be tested. Fences give the same entries.
`ReadTimes` is left with choosing a job's time. A birth comes from its branch, so a switchover, which has no restore job, needs only to enter one.

| Option | Why it lost |
|---|---|
| Moving every break into one new table | Until an upgrade is final, 0.7.1 must find its own rows, so both forms would be written and read. A loss must be committed together with its range's row, and a running load's period changes with its job's row. So those rows stay the stored form, and only branches are new |
| Letting a restore's row go once its break is in the ledger | A repair needs the job's outcome for as long as its rows are in the retained history, which is just as long as the break is needed |

So the code is not shorter, as had been hoped. It has one reader of each row.

## Costs

| | Before | Now |
|---|---|---|
| A write's stamp is ahead of the clock's bound by at most | 1 ns | 1 microsecond |
| A commit's | 2 microseconds | 8 microseconds |
| Plain writes a second in one range, before stamps outrun the clock | 500 million | 8 million |
| Commits a second by one node, likewise | 488,000 | 125,000 |
| Node ids before two coordinators may have to take turns at a key that both add to | 1,024 | 64 |

These are arithmetic. The wait overlaps replication, and no request has a further message. A repair takes two more of its polls. Each manifest grows by about 150 bytes a branch, for at most 32.

A repaired cluster refuses a time with stray nanoseconds once in 50 for each repair.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| Holder | Holds history from | Until |
|---|---|---|
| A running full or fingerprint | Its timestamp | It ends |
| A running incremental, or full with history | The start of its window | It ends |
| A complete backup | Its timestamp | It has been complete for one retention, as that is set now |
| A schedule with incrementals | The end of what can be restored without a gap | A backup saves it, or it has been held for `history.max-hold`, as that is set now |
| A restore or an import that takes over a quarter of the retention, for the change feeds that wait at its keys | What was retained then | About one retention after its end or after `history.max-hold`, or a disk is nearly full. The job goes on |
| A dropped schedule | What it held | One retention has passed, or a disk is nearly full |

A job that holds history, other than a standby, fails and lets go once it is older than `history.max-hold`. A job also fails if it holds history that is older than the
retention while any node's disk is nearly full. A backup `--with-history` always holds such history. So does an incremental that you
start by hand, until it has found where its window starts.
An incremental gets ten minutes from its start to save that history, while the cluster has at least three nodes and only one is nearly full or down.

A schedule also lets go of history past the retention while a disk is nearly full. Unless it is paused, it first runs an extra incremental
to save that history, and it does the same shortly before `history.max-hold` ends. Its incrementals get 30 s even if several disks are nearly full,
as long as all still take writes. If it loses unsaved history, `status`
names the gap until 25 hours after the full that ends it.
