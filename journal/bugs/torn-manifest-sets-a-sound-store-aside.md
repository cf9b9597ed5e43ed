# RocksDB's list of tables: a torn write was damage, and damage a torn write

**Found by** the tester who checked a record of requests (the torn write), the tester of suspicions about the core (the
length), and `EveryFileTest` (the type).

**How it showed.** A power cut kept the new length of `MANIFEST` without its new block, and the node set its store aside. A
flipped length went unnoticed, and took the store back. A flipped type kept RocksDB busy in `open` for as long as we watched,
about nine minutes.

**Cause.** RocksDB takes any record that runs past the end for torn, and any other with a bad checksum for damaged.

**Fix.** `ManifestCheck` reads the file first. A bad record that is whole at another length, or has an impossible type, is
damage. One that ends in sectors of zeros up to the file's end is cut off. If those had been synced after all, the store is
behind its log or lacks a file, which is damage.

**Tests.** `ManifestTest`, `OldDiskTest`, `EveryFileTest`.

**Cost.** The file is read twice at a start.
