# Store format 6: one migration at opening, and a deadline in the row

**Problem.** A store of 0.3.0 kept its oldest rows in RocksDB, and its segments had one large index. Later releases moved both
in the background while the node served. So every read had to look in one more layer, every index page was one of two classes,
and compaction, copies, size estimates and the asynchronous lookups each had a branch for it: eleven files. Expiry would have
had to reason about all of them. And a row had no place for a deadline.

## The migration

| Option | Verdict |
|---|---|
| Keep it in the background | The read path keeps its branches for ever |
| Refuse such stores, and say to run 0.6.0 until it is done | 0.6.0 rewrites only the old segments that are read, so it is never known to be done. Stored data must open |
| **Rewrite at opening** | Chosen. `Migration` and `OldSegment` are the only code that knows the old forms |

The price is a slower first start. Nothing records which segments of a format 5 store are old, so that start reads four bytes of
each: 131,000 reads for 2 TB. That was not timed at such a size. A store that really is of 0.3.0 is rewritten whole before it serves.

A damaged old segment is left as it is, and then counts as damaged like any other, so it costs only its replicas. Damage among the rows in
RocksDB now stops the start, where it used to stop the node when the background work reached it.

**A wrong guess.** We took a parcel that 0.3.0 had stored but not yet listed to be too rare to matter, and refused such a store. The saved
data directory of 0.3.0 has one: its last restore is only in the log. The log names a parcel by the checksum of its index, so the file cannot be
rewritten at opening. It is now rewritten when its entry is replayed.

## The row

| Option | Verdict |
|---|---|
| Eight more bytes in every header | 3% more for 256-byte values, and every old segment would need rewriting or a second reader |
| A byte for the row's kind | The same second reader |
| **A flag in the value's length, and the deadline after the value** | Chosen. Old rows are valid as they are, a row without a deadline pays one mask, and the header still gives the row's length, which the index of a large value relies on |

A version that is written below its entry's stamp, as a transaction's will be, needed no change. A row has always had its own timestamp, since copies
of replicas write old ones, and `StoreModelTest` already puts a quarter of its versions in late.

No write sets a deadline yet. Backups' packs and the wire have no place for one, so `Packer` stops on such a row and does not drop it.
