# Ages in running time

## The problem

Every age was a difference of two cluster times, and cluster time takes up an outage in one step. Two runs on real processes showed what that costs.

| Run | Lost |
|---|---|
| Three nodes reboot with clocks three days ahead, for 30 s | The last minute's history, and every backup within `--keep 1d` |
| One node is off for three days, with a right clock | [The moments since its last incremental](bugs/long-outage-loses-restore-points.md), since `history.max-hold` had passed before the schedule could run |

The second shows that better clocks are no cure. Nothing can be saved while the cluster is off, so that time must not count.

## Options

Only the last was built. The others are reasoning.

| Option | Verdict |
|---|---|
| Pause collecting and pruning for a while after a start | Clocks that stay wrong still prune everything, a little later |
| The node that makes a jump reports it to the metadata leader | The report races with the leader's next look at the clock, 250 ms later. It would have to be on disk before the jump, on a node that may die. A suspension is no jump at all |
| Count ticks on every node | Backups and protections are dated in cluster time, so ticks must be mapped back anyway |
| **The leader counts only the time that it sees pass** | It already looks at the clock four times a second. A step of over 5 s is a gap, whatever made it, and the same look decides what to collect. No message is needed |

## How it works

The leader saves its last look and the gaps among the metadata's counters. A new leader goes on from there, so the time without a leader is a gap too.
They need not be durable before history goes: an older look only gives a longer gap.

`RunningTime` is a value, and asking for it changes nothing. A step that the leader has yet to look at counts as a gap already.

| Age | Now |
|---|---|
| The GC threshold, and with it the bytes of expired values | Running time |
| `history.max-hold` of jobs, schedules, merges and feeds; the time that an incremental gets on a full disk | Running time |
| Protections of finished backups and dropped schedules | Their expiry is put off by each gap |
| `--keep`, and the rows of ended jobs | Running time |
| Readers' holds in a collection, and abandoned merges | The owner takes the gaps of its last day off its clock. A reader dates its hold by the later of its own time and the newest backup's. A command [judges it by the earlier](bugs/wrong-clocks-end-holds.md) |
| Receipts | Cluster time. A retry from before a jump is refused as too old, and its client reports `UNKNOWN`, so nothing is applied twice |
| Leftovers of failed jobs, and the collection's log | They went by no age of cluster time |

It keeps 64 gaps. Beyond that the shortest is moved up to the next one, which makes no moment older and keeps the sum. Joining two gaps
with all between them, as unsettled periods do, would have let every election add weeks to a yearly retention.

No format waits for the end of an upgrade. Release 0.7.1 ignores counters that it does not know. Without a saved look the leader begins at the
time that the GC threshold shows, so a stop on 0.7.1 and a start on this release loses nothing either. A cluster that has gone back to 0.7.1 keeps its last look,
so at its next upgrade all the time since counts as a gap. That only keeps history and backups longer.

## Cost

- History and backups stay longer by each gap, so the disk holds no more writes than before.
- One metadata entry every 10 s. With a retention under 33 minutes it comes as often as the threshold moves.
- A gap under 5 s counts as running, and so does one under 15 s between two leaders.

## Left

- A cluster whose clocks are over a day slow writes a hold that the owner takes for expired, if the newest backup is over a day old too. If the moment that it
  restores is also beyond `--keep`, the restore can fail with a missing file.

## Do the tests notice?

With no gap ever recorded, and holds dated by the reader alone, all seven cases of `OutageAgesTest` fail.
