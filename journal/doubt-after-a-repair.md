# What the survivors of a loss cannot know

A survivor that was away looks just like one that missed nothing. Up to 0.7.0 a repair took what it had for all that there was.
The verdicts below are reasoned, but for those that were built.

## Time

| Option | Verdict |
|---|---|
| A ceiling that each node saves ahead | The lost nodes ran on without the survivor, for any length of time |
| Set cluster time from the command's clock | One fast laptop would expire keys and history for good |
| Save each wall clock's lag, and add it after a boot | A clock that was set meanwhile looks the same, and would put the time ahead |
| Leave every window without an end | No feed or incremental could ever pass it |
| Put the number of repairs into cursors and manifests | Needs no clock for those two, but changes both formats, and gives the report no `lost_until` |
| **Refuse while any witness contradicts the survivors' clocks** | Built. It moves no clock. Only a schedule's backup is heard after the ban, and only if the metadata group is lost |

The command sends the time of its start, and not of each step. Otherwise a clock that is a second fast would never be caught up with.

### Without any clock

All witnesses can be wrong alike. A survivor that ran on is no proof either: lost nodes that held most of a timeline can have jumped ahead behind a partition.
So the refusals now only keep timestamps from coming twice, and each of the three readers of a window has its own means.

| Reader | Means | Not chosen |
|---|---|---|
| The report | It has an end only if one metadata leader had cluster time from before the ban until the range opened, and the lost nodes could start no timeline | The holdover as a bound after reboots. It holds only for a minority, whose size is forgotten with its timeline |
| A feed | Its cursor has, for each key, the end of the last repair that it had met when it read that key | One number for the cursor. A pass meets a repair halfway, and its earlier keys may be from the lost nodes |
| A collection | The first job after the repair notes its newest backup. All up to that are from before | A mark in manifests, which the log's summaries would need too |

## Orders

| Option | Verdict |
|---|---|
| Only tell the operator to check | The revoked user is served meanwhile |
| Pause the schedules | Backups would stop just when the data has the fewest copies |
| One new command that confirms everything | It would be run unread, and bring the revoked user back |
| **Stop only what does harm, until the usual command repeats the order** | Built. No call is new |

A suspended user is stored without rights, with its former ones beside it. So a node that ignores the new field errs on the safe side.
The hold on history gives way to a full disk, since a forgotten confirmation must not stop writes.
