# One bad download failed a restore, and could condemn a sound backup

**Found by** a script that imitates a public report about another backup tool: a store that serves one wrong bit once.

**How it showed.** The restore failed, erased its rows, and said to replace a file that was sound. `backup verify` noted such a backup as damaged.
One false "not found" did the same, left a backup out of a new log, or made pruning overlook a hold.

**Cause.** Every reader took the first answer that failed a check for the file itself.

**Fix.** `Downloads` runs a download together with its check, up to three times, and logs a warning if a later one passes. It sits under every reader: blocks,
indexes, manifests, the log, identities, holds, marks and a merge's files. A bad block is fetched again alone, so a read of 4 MiB goes on where it was.

| Option | Verdict |
|---|---|
| Retry in the destination | It does not know the checksums, so it could mend only a false "not found" |
| Retry the whole task, as for an outage | Real damage would then be retried for ever, or need a count in every job. Commands have no such loop |
| **Retry where the check is** | Chosen |

The second reading must go past `SharedReads`, which caches whole files for a standby's ranges and would serve the same bad bytes again.

**Cost.** Nothing for a sound file. A file that is really damaged, or that a reader expects and is absent, takes three requests. There is no pause between them,
since the package has no clock: a store that is wrong for longer still counts as damaged. A listing that leaves a file out is not asked for again.

**Test.** `BadDownloadTest` spoils each download of a restore, a standby's round, a check, a reindex, a merge and a pruning in turn, in three ways.
