# Features drawn together in the simulator

**The problem.** The simulator had found under 50 of 537 bugs. Most of the others lay where two features meet, and each scenario had one or two features. No seed had an import or a named user beside
other work, and the only standby followed a model.

## Options

| Option | Verdict |
|---|---|
| A new scenario with its own plot | It would have copied the `cluster` plot, or lacked its checks of leases, hashes and replicas |
| More features in `cluster` itself | Every fixed seed of the tests would tell another story, and each would cost twice as much |
| `cluster` with a list of activities, which is empty for the old scenarios | Chosen. They draw the same random numbers as before |

Restores, rollbacks and imports share one span of keys and one model, `Restores.load`. So the history judges scans, feeds, backups and the standby beside all three alike.
It had to learn one rule: the backup after a rollback starts from before that job, where the one after a restore has a base.

## What did not work

- **The usual rate of faults.** Two hundred seeds ran only 63 rollbacks, since the operator mostly waited for service. Faults now come a third as often.
- **Failing on any refusal of an import's batch.** A late batch is rightly refused once the job is ending. The real command gives up only if the job still wants rows, and so does the simulated one.
- **A repair with the clocks that the faults had left.** It is rightly refused. The operator now sets them first, as the manual says.

A repair that loses writes is not drawn. The ledger is every version that any replica applied, and each checker would have to learn which of them a window excuses. So the repair waits until the replicas agree.

## What it found

A seed takes about 9 CPU-seconds. The first few hundred found [a restore that failed under its hold](bugs/held-restore-fails-when-its-first-round-is-folded-and-pruned.md), and
[a new user that was refused](bugs/cut-off-node-answers-noperm-to-a-new-user.md). The third seed catches the planted `replacement-loses-its-deletes`.

## A stall that is a known issue

Seed 202 of `continuous` on 0.7.1 has a range without a leaseholder for two minutes after the faults. Of its three voters, one lost its disk, one had missed the splits that made the range,
and the third had restarted. That one [may not be copied unconfirmed](bugs/uncompared-leader-is-copied.md), and `status` names the command that lets it. The scenarios' operators never give that
command, so such a seed fails.
