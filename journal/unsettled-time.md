# Times of day that cluster time did not show

## The problem

Four nodes lose power, one dies, and one of the rest has a slow clock. The others see exactly what they would if two clocks were
fast and the fourth node were late, so they [take the earlier time](bugs/half-dead-roster-sets-time-back.md). Cluster time then lags
by the outage, and `--as-of` a time of day showed writes that were made after it. Nothing can decide which clocks are right. Timestamps
stay in order throughout. Only the step from a time of day to a timestamp is wrong.

## Options, by reasoning

| Option | Verdict |
|---|---|
| Take no writes until the clocks agree | One dead node and one bad battery would stop the cluster |
| Record the lag once it is known, and correct times of day by it | It is known only afterwards, and only if the later clocks are the right ones. A time in the outage has no timestamp of its own |
| Refuse while the timeline is provisional | That ends after ten minutes whatever the clocks show, and is forgotten. The lag of the example lasts until the node is removed |
| Let the metadata leader compare clocks, and nobody else | Writes need no leader, so a lag can come and go unseen. It would also have to commit the last good time again and again |
| **Any node's doubt opens a period, and only the leader's count of all clocks closes it** | Built |

## How it works

A node doubts when it is given a provisional timeline, and whenever the members' wall clocks are over a second off. Both are needed. A
machine without a battery comes back with the time at which it stopped, and then agrees with the lag. And a start on clocks that are
all slow is not provisional. The doubt is on the node's disk before the timeline is established there, and stays until the leader has
committed it.

The leader asks all nodes for their clocks only while a period is open, or when a command needs the periods. It wants a majority that is not
behind and a majority that is not ahead. A majority that agree would refuse for ever in a cluster whose clocks are a few seconds apart.

Every backup and round saves the periods in its configuration, which already had a place in the manifest. The cluster forgets a period
once its history is gone.

Only the command line turns a time of day into a timestamp, so it makes the check, in one place. For a restore it asks the leader to read
the collection first. A flag in the job's order would have saved that call, but changed the job's row for a check that is made once.

## Cost

- A jump of the clocks that passes leaves its minutes unsettled, although cluster time was right. Ticks cannot mend that. Clocks that are slow, are set right and
  go wrong again give the same readings. Then they were right in just those minutes, and a time of day would show later writes.
  `WallClockTest.aJumpThatHasPassedLeavesNothingUnsettled` is expected to fail.
- After the clocks have been set back for good, times of day and ages are refused until cluster time has drifted to them. Before, the
  manual said to add the difference by hand. The refusal gives the timestamp to add it to.
- A period begins 2.4 s before the first doubt, and ends up to a few seconds after the clocks agree.

## Left

- If half of the clocks or more are slow by just the length of the outage, nothing notices.
- Nothing is recorded while a node runs 0.6.0, and a command of 0.6.0 makes no check.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| An *unsettled period* | When |
|---|---|
| Begins | The cluster starts without a majority of wall clocks that agree, or most of them are over a second off cluster time |
| Ends | The median of the wall clocks agrees with cluster time, and would agree whatever the clocks of silent nodes show. Nodes that have been silent for `replication.dead-after` do not count |

For example, four nodes lose power at 12:00. Three start at 12:40, one with a slow clock, and cluster time goes on from 12:00.
At 12:50 the operator removes the fourth and runs `clock accept`, and cluster time jumps. Times of day from 12:00 to 12:50 are then refused for good. The
refusal gives the last timestamp before the period. To find one inside it, use `get KEY --json` or `backup list`.

- While a period lasts, `status` warns, and every age is refused too. Set the clocks, and start or remove the nodes that are down.
- Backups carry the periods, so `restore` and `fingerprint URI` refuse the same times without the cluster.
- A time of day or an age needs the metadata leader. A timestamp does not.
- A timestamp is refused only if the cluster does not have that state: it is too old or in the future, lies inside a restore or before the one that filled
  the cluster, or is one that a repair could not bring back.
- A program that makes a timestamp from its own clock gets no such check.
