# A multi-get brought back a deleted key

**Found by** a tester of 0.6.0. The fix of [the order of multi-gets](two-multi-gets-disagree-on-the-order.md) had brought it in.

**How it showed.** A token was deleted just after a document was written, and their leader collected the delete. That leader died between the
two rounds of an `MGET` of both. The answer had the token, up to 20 s after its `DEL`.

**Cause.** The second round read as of the newest version of the first. A collected delete is no version, so that was the document's time,
before the delete. The old leader would have refused it as too old. Its heir had not yet heard of the GC threshold, and answered truthfully.

**Fix.** A node says [from when its answer is valid](../one-order.md#multi-gets). For a key without a version, that is its GC threshold. The second round is never
earlier. A node of 0.6.0 does not say, so its keys are read as of their ranges' time, which is at or after every delete that they have applied.
A Java client of 0.6.0 keeps the bug, since the choice of time is its own.

**The same mistake elsewhere** would be to take a time from the versions that are left. None was found:

| Place | Why it is safe |
|---|---|
| Scans, `SF.NOW`, backups, and `EXISTS` of large values | The time is the ranges', and not a version's |
| `WATCH` | A key without a value is watched from the ranges' time. The leader compares that with its own threshold, which a copy brings along |
| A get of the past from the cache | It checks the threshold after reading |
| A pipelined `GET` that a write has passed | It reads just before that write's stamp |
| `UnchangedSince(key, 0)` | It is [a cousin](watch-misses-a-collected-delete.md), and was known |

**Tests.** `CollectionTest.theValidityOfAnAbsentKeyStartsAfterItsCollectedDelete` for the node, and
`ClientReadTest.aMultiGetDoesNotReadAgainAsOfATimeBeforeACollectedDelete` for the client.

**Cost.** None.
