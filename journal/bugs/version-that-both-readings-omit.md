# A version that both readings omit may never be missed

**Found by** reading. No export has been seen to omit one; tests plant it. **It is not fixed.**

**How it shows.** `OmittedVersionTest`, which is expected to fail. An incremental lacks a version, and its checksums are right. `backup verify` passes if no full follows, or if the key was
written again before the next full. Two replicas read every page, so it takes a fault that both share, such as a bug in the export.

**Why verifying cannot find it.** In both cases the collection has one reading of that version's time. Its files are exactly those of a cluster where the write never happened.
Only a further reading of the cluster, while it has that history, can tell. The options were reasoned through, and none was built.

| Option | Why not |
|---|---|
| Compare each backup with the ranges' running hashes | Those hash what was applied, in the log's order. They cannot be cut by timestamp or span, as a backup is |
| Give every schedule the proof of merged fulls | A pass takes 31 days at 40 TB, and starts again at each exported full, so it would never end. It sees only live versions |
| Hash every version of each window a third time, by other code | It would work, and is a new kind of job, with a further scan of all changes. `--fingerprint` and drills are the third readings that exist, for live keys |
| Once a proof finds a difference, refuse the moments that it spoils | The proof knows when it looked, not since when the key is wrong, and that can be a month. Noting it as lost writes would make the newest state unrestorable, for one key, until a full has been exported |

**Why no earlier moment is mended.** By the time of the proof the cluster has collected that history, so nothing says what the key was at each of those moments.
