# Continuous backup

**Problem.** A lost cluster cost up to an hour of writes. The goal: any moment up to 10 s ago can be restored, exactly, for
at most 5% on the write p99, at a cost that follows the nodes and the bytes changed, not the ranges. And a month of it
must read about as fast as hourly incrementals.

## Designs

| Design | For | Against | |
|---|---|---|---|
| An incremental job every 3 s | No new code | Every range gets a log entry, a dispatch and a checkpoint each time, changed or not. 28,800 jobs and manifests a day | Measured; it is still `--incremental '*/3 * * * * *'` |
| Ship each node's log | No reads at all | A log holds commands, not results, so a reader must evaluate conditions and replay splits and merges. Restored rows are not in it. A slow destination would hold the log, which writes need | Reasoned |
| Copy versions aside as they are applied | No scan | Work and memory on the writer, and a buffer that overflows needs the scan anyway | Reasoned |
| One file for each node and round, with all its changes | The smallest catalog | The files overlap in keys, so each slice of a restore opens all 60 of each round. A new format | Reasoned |
| **Rounds: ask the leaseholders what changed, and export only that** | The usual workers, admission and format. Standbys, `verify` and 0.3.0 read it as it is | Still a little work for each range that changed | Chosen, measured |

`bench/continuous`, three nodes on a machine with a load average of 30 to 180, one turn of 30 s each. Only CPU and bytes
mean much there. The loaded rows had too short a warm-up, and include the JIT compiler.

| Cluster | Backup | Cores a node | MB/s written a node | Lag: median, worst |
|---|---|--:|--:|--:|
| Idle, 3,000 ranges | None | 0.10 | 0.06 | |
| | Jobs | 0.41 | 1.63 | 4.2, 8.1 s |
| | Rounds | 0.09 | 0.13 | 1.8, 3.3 s |
| 20,000 operations/s, 700 ranges | None | 0.90 | 8.5 | |
| | Jobs | 1.33 | 9.8 | 2.2, 3.9 s |
| | Rounds | 1.15 | 8.7 | 2.2, 4.1 s |

## What it costs at Larkspur's load

Three nodes of 4 cores on an otherwise unused 32-core VM, 19,200 operations a second and 233 ranges for each node, in
alternating turns of 25 or 35 s. Those are too short to hold a fold.

| | None | Rounds |
|---|--:|--:|
| Cores a node | 1.68, 1.68, 1.63 | 1.75, 1.70 |
| Of those, export threads and the control loop | 0.006 | 0.035, 0.033 |
| Write p99 of the median window, ms | 2.72, 2.94, 2.45 | 3.44, 2.83 |
| The same on a day when the host was busy, with one lane | 3.66, 3.13, 3.74, 3.63 | 6.11, 9.47, 3.21 |
| Lag: median, worst | | 1.8, 3.4 s |
| Files a second a node: four lanes, one lane | | 1.95, 0.66 |

Turns without a backup differ by 20% among themselves, so the 5% is neither shown nor refuted, and three of the five
turns with rounds were clearly worse. The benchmark has since gained a probe that compares writes within and between
rounds in one turn. It has not yet been run at this load on a quiet machine.

## Knowing that a range is idle, without a log entry

An export needs a range to be sealed, which for an idle one takes an entry. Since writes are stamped by
[bounded cluster time](cluster-clock.md), a leaseholder that sees T pass knows that no later write, under any leader, gets
T or less. If its log also has no change above the round's start, the range is quiet.

- The log's last timestamp will not do for that. A seal would count as a change, and be sealed again for ever. A replica
  remembers the last change before its newest seal.
- The applied timestamp will not do either, since a write may be on its way. With that bug planted, 80 seeds passed. It has
  a test of its own now.
- After every node has restarted, cluster time resumes above the logs of a majority of each range. So each round seals one
  range, which puts T in such a log. I first relied on the metadata group's log, which may be absent then. If that range has
  no majority either, [the time that the timeline's members save](bugs/partial-start-stamps-writes-below-the-rounds.md) stands in.
- Leaving out quiet ranges is safe only if every key has a leaseholder that answered. Listing leases would cost as much as
  all ranges, so each node sends a sum that cancels along a tiling. With that check planted out, 11 of 80 seeds fail.

What still grows with idle ranges is one pass in memory over a node's leases, and the fallback while a lease has no holder.

## Folding

| Option | Why not, or why |
|---|---|
| Merge the small files | It must be spread over the nodes too, at 75 MB/s for Larkspur, and it downloads, expands and compresses everything again. A second way to make a backup |
| Export the window again, wider | Chosen. The history is held anyway, and the result is the hourly incremental that there would have been |

So folding runs on the nodes, under admission and on followers, not on other machines. It triples the bytes exported for
changes, from 1.25 MB/s a node to 3.75, beside a full's 31. With one level a restore could meet 1,200 rounds. With two, at
the geometric mean of 3 s and an hour, it meets at most 35 of each.

All but the last hour is then exactly what hourly incrementals leave, so listing and verifying cost the same. A restore to
the newest moment opens up to 70 more backups for each slice. By calculation that is 320 requests for a slice of 256 MiB
at worst, against 180. It has not been timed.

Readers hold nothing against folding. A standby's hold would have kept every round. Any chain to a time gives the same
state, so a reader that loses a round opens its chain again.

## Going first

Jobs took turns page by page. Beside a throttled full, each of a round's 233 tiny pages would wait 25 ms for one of the
full's: six seconds, by calculation. A round's pages now go first whenever the rate is not in debt.

## A gap that the fault test found

One node's disk was full for 15 s, with a retention of 60 s. The schedule held history from its last hourly incremental, so
it had to let go, and it started again with a full. The 21 s between the last round and that full were never saved: the
next incremental came after their history had expired, and would not have followed a round.

| Option | Result |
|---|---|
| Fill the gap with an incremental once there is room | Version 0.4.0. The fault test still saw gaps of 0.8 and 2.9 s, for 25 s each. Rounds also stop for as long as the full takes, which is hours at real size |
| Never let go | A backup would then fill the disks, and stop the writes |
| Move the hold up to the last fold, and keep the chain | Chosen. Only the hourly folding needed the old history. Rounds need at most ten minutes of it, which is 0.75 GB a node at Larkspur's rate, inside the 1 GiB between "nearly full" and "full" |

It took three more changes, each a way back into the same gap:

- A failed incremental gave up the chain, although the rounds had it. Now only a round that finds no parent says so.
- An incremental holds all history until it has found its start, so a nearly full disk failed it if the one-second watch
  fell into those moments. A schedule's now gets a minute.
- An incremental that followed a round was not seen as part of a chain, so no later one would have folded anything until
  the next full.

The price is a longer chain: each hour that is not folded leaves 35 wider rounds. With `full-disk-stops-rounds` planted,
`ContinuousTest` fails. What is left cannot be had both ways: if the destination is out for longer than the retention
and a disk is nearly full, serving wins.

## Not measured

More than three nodes; an object store's latency, which adds about ten requests in a row to each round; and data larger than
memory, where a wider round reads runs from disk.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

- Rounds are exported like any backup, within `export.rate` and the same slots, but go ahead of other jobs. They are not
  in `job list`, and `--rate` does not limit them. An idle range costs them no read, no log entry and no message.
- Rounds are *folded*: every 104 s one wider round replaces them, and every hour an incremental job replaces the wider rounds. So a
  restore reads at most about 70 more backups than with hourly incrementals. Giving `--incremental` too changes both periods. No wider round replaces fewer than ten.
- While nothing is written, an empty round follows every eight seconds, and replaces the one before. That keeps the
  cost of requests low. The first write is saved as quickly as any other.
- Each change is therefore exported three times, but stored once in the end. Rounds are deleted only once their replacement has been read back.
- The lag is the age of the newest moment that can be restored. `status`, `schedule list`, the console and a
  metric show it. `status` warns above 30 s, with the cause.
- At each wider round, the schedule reads the chain's manifests again. If one is damaged, it starts a job that mends the chain.
- After a short outage the next round makes up for it. After an outage of over five minutes, or a long first full, an
  incremental job catches up instead, and rounds go on when it ends. No gap is left either way.
- Rounds go on after a failed incremental, and while a disk is nearly full. With such a disk, the schedule holds at most ten minutes of
  history beyond `history.retention`. The hour's wider rounds then stay, and no incremental replaces them.
- Rounds need the metadata group, and a working replica of every range. They wait for a restore of all keys.
- Ten seconds after `schedule drop`, the cluster tries once to delete the files of unfinished rounds. `backup verify` names any that are left.
