# A standby, and rolling a prefix back

## The problem

A restore takes time in proportion to the data: hours for 40 TB. Serving again within a minute needs the data to be
there already, so a second cluster must follow the collection and open, at any moment, with an exact state.

## Rounds

The options below were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| Ship the source's logs | Needs a link to the source, and the same ranges on both sides. It would not prove that the backups restore |
| Replay every version at its own timestamp, and open "as of" the lowest time that all ranges have reached | No rounds, and a slow range holds nobody up. But timestamps must rise in each log, the two clusters' clocks are unrelated, and opening means hiding every later version |
| **Rounds: take the whole span from one backup's time to the next, with fresh timestamps** | Reuses the restore's fence, dispatcher and lanes. Only each key's newest version is written, so hot keys cost fewer writes than at the source |

Between rounds the span is exact. Within one it is a mix, which has three consequences.

**Late loads.** A frozen node may send round 5's value after round 6 has written a newer one. A restore never had this
problem, since all its attempts write the same values. Each round therefore raises the fence with a new token. Doing it
lazily, with the first load that a range sees, would spare idle ranges a log entry. It is not enough for a round that
is abandoned, whose late loads would reach the ranges that its successor had no reason to touch.

**A round that fails** cannot simply be dropped. The next must reach at least as far, or keys that changed in between
would stay ahead. To go less far, the standby [first undoes it](bugs/standby-drops-sound-incrementals.md).

**Promotion without the collection.** The collection may be in the region that was lost. A half-done round is then
undone from the standby's own history, which the round protects.

Nothing fails a standby, because a failed restore erases itself. After a gap, or a second failure with a newer full
backup at hand, it compares every key with that full. So holds in the collection only make following cheaper: one that
expires, or cannot be written, strands nothing.

A wrong guess: versions at or before the time reached can be skipped, since overlapping incrementals repeat them. That
loses the rows of a restore at the source, which count from its end and keep their earlier timestamps.

## What a round costs

With 16 ranges a node, the first drill's standby was 4 s behind. With 233, Larkspur's number, it was 36 s behind and
falling further back, on a machine that was busy with other work. The threads that read the collection took 36 of the
standby's 63 CPU-seconds outside the JIT, and the S3 gateway another 29. Raising the fences, which was the suspect, is in
the 21 of the range, control and log threads. Each range fetched each backup's catalog and then its own few rows. That
grows with ranges times backups, so a wider round does not catch up, as had been assumed.

Requests for one incremental of 150 ranges, applied by 100 ranges on four simulated nodes (`StandbyTest`):

| | Requests |
|---|--:|
| Each range by itself | 302 |
| A node's ranges share the catalogs | 204 |
| And whole files, while a round's backups are under 16 MiB in all | 52 |

With both, the same run's standby was 3 to 9 s behind, and its reading threads took 0.09 cores in place of 0.42. The
machine was less busy that time (a load of 120 on 32 cores, against 180), so the CPU figure says more than the lag.

Whole files do not scale, since every node then fetches everything. A busy cluster therefore still pays one or two
requests for each range of each backup. Handing out files, not spans, would make that one for each source node, but
a round could then hold only one backup, since only a merge by key knows which version is the newest. Larger spans for
each lane would not help, because a load carries all its rows through the log of each range that it meets.

## Rolling back

`--replace` needs "all at once" and "as it was, if it fails".

| Option | Verdict |
|---|---|
| Delete, then restore | Writes every key twice, and a failure loses the old ones |
| Load beside the live keys, and swap | The tenant is served until the swap. It needs twice the space, and a way to rename keys that the store lacks |
| **Fence, and write only the differences** | A small mistake costs a few writes. The tenant is closed while its keys are read |

The same merge of two sorted streams does four jobs: a backup against the live keys (`--replace`, and a standby's gap),
the cluster's own past against them (undoing either), and nothing against them (erasing).

In 0.4.0 backups waited for a replacement, so the recovery point of all keys grew while one ran. Beside an ordinary restore
a backup leaves the span out, which is right only because it was empty.

| Option | Why not, or why |
|---|---|
| Export the half-replaced keys like any others, and have readers hide them | Exports would read behind a fence, and a standby would have to go back for rounds that it had passed |
| Stop short at the replacement's start, and refuse moments inside it | A complete backup that ends inside could not be restored once the next one spans it |
| **Stop short, have the next incremental reach back, and have readers take those keys as of the start** | Chosen. Every moment can be restored, and a standby needs no change |

I expected a new format number. A field of its own for the prefix does instead: earlier readers see a restore of all
keys, refuse those moments and get every other right. An earlier coordinator would lose the deletes, so this waits until
all nodes are upgraded. The hard part was history: a backup that starts or ends inside needs the replacement's start,
which is older than its own, and so does the schedule's hold.

## A change of key

An old key must open nothing newer, so a standby needs the new one, and in 0.4.0 the only way was to overwrite its key file.

| Option | Why not, or why |
|---|---|
| Seal the new key with the old | A leaked key would open everything again |
| Try the other files in the key's folder | Guessing, with secrets |
| A command that gives a job another key | One more step in every rotation, and the standby stalls until it is taken |
| The identity names the new key's path | Chosen. Fleets put a key at one path. The path is not trusted: the key there must have the identity's id, and unseal the old one |

`schedule resume` uses the same, for a standby that was promoted before it saw the change. Rounds now carry the
configuration too, so that what is inherited is seconds old, and not up to an hour.

## Evidence

The simulator's `recovery` scenario passed its first 150 seeds unchanged, which proves little by itself. Three planted
bugs in `bench/bugs` stand for the rules above: `standby-takes-late-loads`, `standby-opens-mid-round` and
`discard-loses-history`. A directed test catches each.

The first drill, with three nodes a cluster on one busy machine, 500,000 keys and 12,000 operations a second, lost 5.1 s
of writes. The standby served 3.6 s after `job promote` began, and the third cluster after 14.8 s. Both matched the
clients' record for all 28,138 keys in it, and each other's fingerprint.
