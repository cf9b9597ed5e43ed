# One rule of inheritance

## The problem

Keys crossed a change of roles exactly, and configuration did not. Testers found ten ways in which a cluster opened with other settings, schedules or users than its source had, most of them
with no fault at all. A review traced them to four rules, each of which guessed where a value had come from:

- Settings were *an operator's* or *borrowed*. Every restore and import dropped the borrowed ones, and a former source's own beat its successor's for ever.
- A schedule was added if its collection had none.
- After a rejoin, and by a later patch on any closed cluster, a schedule was replaced if some of its options differed. None was ever removed.
- Users were doubted at three places, of which a crash could skip the one that mattered.

## The rule

A cluster inherits once, just before it opens with all keys. Everything gives way to the source's, but for what was set since the cluster *stood down*. A source stands down as it becomes a
standby, by any path: its settings become borrowed, its users doubted, and its schedules unstarted. `Inheritance` has both steps, and no other job reaches either.

| Option | Verdict |
|---|---|
| Stamp each value with a time, and let the newer win | Compares two clusters' clocks, needs a new format, and a standby's own value would lose to any later change on the source |
| Stand down as the cluster closes | The source may be reopened, and its schedules must then go on from where they were |
| The source always wins | A smaller standby needs its own replication factor |
| **Stand down on becoming a standby** | What should differ at a site must be set again after each way back |

Settings and users are one row on the control loop, and schedules are rows of the jobs' loop, so an opening makes three commits and not one. All precede the opening, each can be repeated, and a
mark keeps a new leader from repeating them after clients have come. No client sees a part.

`placement.lead-zones` is the one exception. It names a site's own nodes, and the plain rule would lose it at every way back.

## Clusters that 0.8.0 left

Nothing tells what a former source was given as a standby from what it had as the source. A leader of 0.8.1 that finds one without the mark stands it down, so the source's values win, and those set
on it as a standby must be set again. The other guess would undo a raised retention in silence.

## Users

Backups now name the revoked users and the admins. Readers only take rights away by those, so the objection to rights in backups, that whoever writes a collection could make admins, does not hold.
It costs about 20 bytes a name in each manifest.

`user revoke` still refuses a name that it does not know. Taking any would make a mistyped revocation succeed.

## The end of a switchover

Only the command had the source save its last writes, and the successor took the collections by force 6 s after the command fell silent. Now the source saves them by itself, from its committed row. The successor
takes a collection as soon as that reaches the fork. Otherwise it waits 30 s, or up to five minutes while the source is seen to write there. The wait delays its own first backup, but without the
source's last writes it cannot borrow a full, and an export takes hours.

Two cases stay with the operator:

- **The standby dies between the commit and its opening.** The source cannot tell that from a standby which has opened and is cut off, so it must stay closed. The standby, when it returns, cannot tell the commit from a
  `reopen`. Either could act only on a third party's word, and a collection may be out of reach or copied. Repeating the command asks both.
- **A standby has applied writes that the successor lacks.** It may have the last copy of those that can be served, so it does not drop them by itself.

## The scenario

`inheritance` draws changes of role and of configuration freely on two or three clusters, kills metadata leaders, and compares every cluster with `ConfigurationModel` after each step. It draws no repairs.
On the code before this change, 52 of its first 60 seeds failed, for seven causes: a restore reset settings; a former source's settings beat its successor's; a dropped schedule came back; a paused source took changes;
a revoked admin could steer a former source; a standby behind the fork stopped; and a repeated command gave up on an old pause.
It then found that a standby which a cancel had closed passed for a former source, and lost its own settings. So every standby is marked as it begins to follow.
