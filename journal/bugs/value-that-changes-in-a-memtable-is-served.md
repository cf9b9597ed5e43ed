# A value that changed in a memtable was served

**Found by** reading. `ChangedMemoryTest` shows it by flipping bits.

**How it showed.** A row that changed in memory after it was applied was returned, and then flushed under a good checksum. Only a write that read it, or the audit, noticed.

**Cause.** Segments and the cache have checksums. The memtable between them had none.

**Fix.** Each row has one, and so has each unflushed system row. Gets, scans and flushes check it. A mismatch stops the node, and its restart applies the log
again, so the node keeps its data.

**A wrong guess** was that RocksDB's protection would do. Users' rows are in our own memtables, and only system rows reach RocksDB's. Its Java API has no setter for
`memtable_protection_bytes_per_key`, but takes it as a property, so that is now on. Its write batches stay unprotected: ours are handed over as finished bytes.

**Second fix.** A flipped bit could still hide a row: in the hash index, in a key or timestamp that a scan only passes, or in the list of rows, where it
lost the row for good if it gave another row's address. Now the arena gives out only addresses of even parity, and a slot of the index has even parity too.
A binary search checks the two rows beside its end, since any row that misled it is one of those.

**What no fix can close.** A value can change between its check and the socket, and so can any field or register. Closing that takes memory with ECC, or asking
two replicas for every read. The cached filters and indexes of segments [got their checks later](flipped-bit-in-a-filter-hides-a-key.md).

**In a mixed cluster** nothing differs, since no stored or sent byte changes.

**Tests.** `ChangedMemoryTest`.

**Cost.** Eight to ten bytes of memory for each unflushed row, a CRC32C of the row at each write and read of it, and two more for each sorted piece that a scan enters. It was not timed.
