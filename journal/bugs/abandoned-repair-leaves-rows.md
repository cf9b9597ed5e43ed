# An interrupted repair left a backup's rows in a survivor

**Found by** reading, and then reproduced on simulated nodes.

**How it showed.** A repair failed, or its node lost power, while it added a backup's versions to a survivor. Two wrong answers could follow:

- The survivor applied a split that it had missed. Its right half had the added rows, passed for sound, and served them.
- The repair was repeated `--without-backup`. The new range kept whichever rows had been added, and so half of a write of several keys. The report only named both sources.

**Cause.** Only the next repair of that range read the mark that the first had left. The replica itself knew nothing of it, and nothing took the rows out.

**Fix.** `Trust.OVERTAKEN` is stored in the batch that adds the first version. Such a replica applies, serves and copies nothing, and is copied again if its range lives.
A site that is abandoned takes the added versions out, and after a crash the next site does. So every attempt starts from the survivor's own rows and log, and the
code for resuming a load is gone. The rows that cover a cancelled restore go the same way; they had left no mark at all.

| Other way | Why not |
|---|---|
| Refuse `--without-backup` after any load | If the collection is gone too, the only way on would be to give up the survivor |
| Cover the added versions with the former values | The log's tail, which can hold a minute of acknowledged writes, is stamped below such covers, and would be lost |
| Mark the replica as one that differs | `status` would report a mismatch, and `range trust` could choose it |

**Test.** `RepairLoadTest`.

**Cost.** A repeated load starts again. Once the GC threshold has passed the survivor's last entry, the store may have collected what the added versions replaced.
The survivor is then not used, and without a backup the repair is refused and says so. So a survivor that is that old is loaded only from backups that have been read once.
A crash also spends it in the midst of rewriting one key with over 2 MiB of history.
