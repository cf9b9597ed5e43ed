# Retries of a damaged key stop a feed

**Found by** a tester of [the fix for a lone node's bad block](one-write-stops-a-lone-range.md), on real processes.

**How it showed.** Eight clients retried a write of one damaged key. A feed of that range got `UNAVAILABLE` after about 22 s. Before that fix, the whole range stopped for good.

**Cause.** Each failing write held the range for a flush, so every entry waited for eight flushes. Some such write was also always unflushed, so a crash stopped the range for good.

**Fix.** The first failure is flushed together with the keys that it, and the writes behind it, cannot read (`UnreadableKeys`). They are part of the range's state. For 30 s
of its log's time, a write that reads one fails by that state alone, which a replay repeats, so it needs no flush. A key leaves when it is replaced.

**Options that lost,** all by reasoning.

| Option | Why not |
|---|---|
| Refuse such writes before they are logged | One may be the retry of a write that was applied |
| Let neighbouring failures share a flush | Any sound write between them parts them |
| Renew the 30 s at each failure | Retries would keep a key failing whose disk was only away |

**In a mixed cluster** no keys are noted, and each failure is flushed.

**Tests.** `OnlyReplicaTest`: of a feed, a pipeline, and a retry in a replay.

**Cost.** A field in a range's stored state. Writes fail for up to 30 s after their key can be read again.
