# A survivor that no incremental joins to the backups

## The problem

A repair must end with all that the collection has. It added incrementals to a survivor, and gave the survivor up wherever none led from it to the newest backup: [after a full](bugs/repair-gives-up-a-survivor-after-a-full.md),
round a damaged incremental, and while it lacked an online restore's rows. That threw its history away, and the writes after the backup that it had only logged. The plan had a second copy of those rules, and was wrong twice.

## Options

| Option | Verdict |
|---|---|
| Load the full, and put the survivor's older versions beneath it | Not built. The store takes a key's versions only in rising order |
| Compare fingerprints, and keep the survivor if they are equal | Not built. One write in the gap loses everything again |
| Compare in a first pass, and add in a second | Not built. The incrementals that narrow the gap must be in the store for that, and the differences have no bound |
| **Compare page by page as the full is read, and add what differs at once** | Chosen. What is added can be taken out again, as with incrementals |

A differing row keeps its own timestamp. A key that the full lacks is deleted at the full's time, since nobody knows better. The gap is a period of loss in the new range's fences, so reads and feeds inside it are refused.
That needs no new format: 0.8.0 knows such periods.

The tail of the survivor's log counts if it leads to the full's state, and then agrees with the later backups. Of its versions in the gap, only each key's last can be confirmed, so the others are dropped.

Unloaded keys are the same case: the survivor has none of the full's rows there. They are filled so if the survivor is behind the backups, or the job has ended and may have lost its own. Otherwise the job loads them, which opens the range sooner.

`SurvivorUse` is the one rule that the plan and the builder go by.

## When a survivor is still given up

- It has applied a version that the full denies. Only reading shows that, so the plan says `both`.
- It is from before the cluster's last birth, whose earlier times nobody may read.
- It is in the middle of a load, and no incrementals lead on from it. Its fence would hide the backups' history until the repair.
- It has missed [a load that ran across the full](bugs/repair-drops-a-load-across-a-full.md), whose rows are older than the differences.

## Cost

Such a repair reads the survivor's live keys once more, and the leading incrementals twice. No request's path changes. Jobs still read nothing before `history_from`, since the ledger has one time for all keys.
