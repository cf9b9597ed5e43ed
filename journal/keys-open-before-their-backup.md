# Loaded keys open before they are backed up

## The problem

Under continuous backup, 0.7.1 kept the keys of a large restore, rollback or import closed until a throttled export had saved their rows
([why](bugs/continuous-backup-stalls-after-an-import.md)). With `export.rate` at 4 KiB, a rollback of 800 KB that loads in under 5 s kept its tenant
closed for about 200 s. That is the incident which this store exists to prevent: requests refused for as long as an export's throttle says.

Three promises meet here, and a load that is faster than its export cannot keep them all:

1. No request waits on an export.
2. Every moment up to ten seconds ago can be restored.
3. Exports read no more than `export.rate`.

## Options

| Design | Keys open | Lag of other keys | Gives up |
|---|---|---|---|
| Export first, within `export.rate` (0.7.1; 8174c7b4) | After load and export | None | 1 |
| Open at once, and export within `export.rate` (0.7.0; 540b9a5f) | After the load | Bytes over `export.rate`: 33 s for 150 MB at 5 MiB | 2, without bound |
| Export first, at the load's pace (reasoned) | After about twice the load, or 30 s more if the destination hangs | None | Some of 1, and of 3 |
| **Open at once, and export at the load's pace** | After the load | About as long as the load took | Some of 2, and of 3 |
| Export each extent as soon as it is loaded, and never wait for that (reasoned) | After the load | Seconds, while the export keeps up | The same, but less often |

## The choice

The first promise is the brief's, and the brief lets exports be slowed. So nothing may hold a fence for an export, and `Openings` is deleted with its
queue, its three ways of giving up, and its special incremental.

The round that meets loaded rows reads their span in a pass of its own. That pass has `restore.rate` as its ceiling, where that is the higher: the operator has
allowed just these bytes to move at that pace a moment ago. It goes before other exports, uses all lanes, and still takes a slot for each page and obeys the
governor, so requests come first. The wider round that folds it later keeps to `export.rate`.

In `LargeLoadTest`, on the simulator's clock, the rollback above now opens within 5 s, and all keys are saved within 10 s of that.

## Cost

- After a large load, a disaster loses more than ten seconds. At the governor's least rate, 31 MB/s a node, 10 GB that lie on three nodes lag for about two minutes. `status` warns from 30 s.
- A round has no checkpoints, and gives way to an incremental job after five minutes. That job starts again, within `export.rate`.
- An operator who lowered `export.rate` to spare a link must lower `restore.rate` too.

The last design in the table would shorten the lag at any size, and can be added on top. It needs one backup whose pieces were read at different times, and a check
of each for late loads. We did not build it.
