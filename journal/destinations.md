# Destinations that misbehave

**Problem.** Version 0.3.0 assumed that a destination works, or fails cleanly. Each fault below was reproduced on it.

## An unmounted share

A share that was unmounted for five seconds gave a complete backup with files missing. Its path still works, and leads
to an empty folder on the node's own disk, where each write made the folders that it needed.

| Option | Why not, or why |
|---|---|
| Read the backup's mark before each file | A request for each file, and the share can still go between the two calls |
| Compare the device number | NFS gets a new one at each mount, so the job would wait for ever afterwards |
| **Only the start of a backup makes folders** | No extra call and no race: the write itself fails |

Looking for others of the kind found three. The manifest made its folder too; now its draft is written, the backup's
folder is looked for, and only then is the draft linked. A restore took an unseen file for a missing one, and failed for
good. And deleting an unseen manifest succeeded, after which its files were deleted from the share, which had come back.
An absence now counts only where the collection's `data` or `manifests` folder can be seen.

## Names

Linux takes almost any text for a path, so `s3:bucket/x`, `host:/export` and `~/x` became local folders. What has one
meaning now works: spaces and line ends at either end, `S3://`, `%20` in a file URI. The rest is refused. We did not
expand `~`, because the command's home is not the nodes'. A path option with a stray space is refused and not trimmed,
since a node whose data lies under that name would start empty. Stored schedules keep their folder, whatever its name.

## Which errors end a job

The first plan was a longer list of passing S3 codes. S3's list of errors has `TemporaryRedirect` (307) for a new bucket,
and the SDK's own table (`AwsErrorCode` in 2.59.7) has twelve codes for throttling, which it matches whatever the
status. Both were missing. But a rotated key or an edited policy gives the same 403 as a wrong one, so no list can say
what passes. The costs are very unequal, though: waiting wrongly holds history until `history.max-hold`, and failing
wrongly costs a full backup. So there are three classes, and the last has only 501:

| The failure | A command, as it starts | A schedule's job, or one that has begun |
|---|---|---|
| Passes: network, 5xx, 307, throttling, no credentials | Waits 30 s, then fails | Waits |
| Needs mending (`SetupException`): any other 3xx or 4xx, permissions, the key file | Refused at once | Waits, and `status` warns after a minute |
| Final: a missing feature, damage | Refused | Fails |

Some stores ignore `If-None-Match` instead of refusing it. A backup's start therefore sent its mark a second time with
that header, and had to get 412. [A file of its own](real-buckets.md#testing-conditional-writes) has since taken that over.

## Retries

Three layers retried: the SDK three times, the upload every 250 ms for 2 s, and then the job, by reading everything
again. An outage of three seconds sent 374 MB for a backup of 53 MB. Now there is one layer for files. They stay in
memory, the oldest alone is tried, after 0.25 s and then twice as long up to 8 s, and each repeat is charged to
`export.rate`. The same outage now sends 59 MB, and no file more than five times.

## Slow or hung

At 150 KB/s a file outlasted the 20 s limit, was thrown away and was read again, for ever. We meant to watch an upload's
progress. But Linux's socket buffers grow to megabytes, so the sender sees the last byte go long before the store has
read it, and a write to NFS shows nothing until its `fsync` (reasoned, not built). Instead, each attempt that passes its
limit doubles the limit, and files shrink to what the destination takes in 4 s. That needs nothing from the destination.

A call into a hung mount cannot be interrupted. Each retry stranded one of the twelve threads that all jobs shared, so
after seven minutes no backup could run anywhere. Each collection in use now has its own pool, with at most 64 calls.
Virtual threads would not do: a file call holds its carrier, and they cannot be given a lower priority.

## Memory

Buffers were bounded for each job, and 16 to 32 jobs ran a 1 GiB heap out. One limit for the node is not enough: hung
uploads would take all of it and never give it back. A fixed slice for each of 32 jobs would give a lone job files of
150 KB. So each batch reserves a part of what is *free*, divided by twice the slots and by the jobs, and sizes its file
and pages to that. A lone job on a 3 GiB heap gets the full 8 MiB, and jobs beside hung ones get smaller files.

A page always takes one value, so with values of megabytes two hung jobs still filled the budget. Now a collection opens
another batch only while what it holds, and 4 MiB for each open batch, is less than what is free. Each job can have one
batch in any case, until the node holds twice its budget. Each of the eight page threads may hold one value uncounted.

## Versioned buckets

There a delete only hides a file, so `--keep` freed nothing. We could delete the versions too, but people turn
versioning on so that whoever has the nodes' credentials cannot destroy the backups. The right tool is the bucket's own
lifecycle rule. A read's answer shows whether the bucket is versioned, which needs no further right, and `status` then
warns until such a rule covers the collection.

## Cron

The library has a dialect for five fields and another for six. One refused `SUN-THU`, and one wanted both the day and the
weekday to match. It accepted `30W`, and threw on reaching February, which stopped each metadata leader in turn. We first
refused `29W` to `31W`. A comparison with a plain calendar over twelve years then showed that `28W` skips a February that
ends on a Sunday. So the library now gets one dialect and one day or weekday at a time, and `W` is worked out here.
Whatever else a row may throw is caught for that row alone (`Chore`).
