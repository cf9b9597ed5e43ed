# A value that changed in a memtable was served

**Found by** reading. `ChangedMemoryTest` shows it by flipping bits.

**How it showed.** A row that changed in memory after it was applied was returned, and then flushed under a good checksum. Only a write that read it, or the audit, noticed.

**Cause.** Segments and the cache have checksums. The memtable between them had none.

**Fix.** Each row has one, and so has each unflushed system row. Gets, scans and flushes check it. A mismatch stops the node, and its restart applies the log
again, so the node keeps its data.

**A wrong guess** was that RocksDB's protection would do. Users' rows are in our own memtables, and only system rows reach RocksDB's. Its Java API has no setter for
`memtable_protection_bytes_per_key`, but takes it as a property, so that is now on. Its write batches stay unprotected: ours are handed over as finished bytes.

**Open.** A flipped bit in the memtable's index hides a row until the flush, so an older version is served. A key or timestamp that changes can hide its row from a scan
likewise, until the flush stops the node. And a value can change between its check and the socket. No checksum closes the last gap: that takes asking two replicas for every read, or memory with ECC.

**In a mixed cluster** nothing differs, since no stored or sent byte changes.

**Tests.** `ChangedMemoryTest`, whose test of the index is expected to fail.

**Cost.** Eight bytes of memory for each unflushed row, and a CRC32C of the row at each write and read of it. It was not timed.
