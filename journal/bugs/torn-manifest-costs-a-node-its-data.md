# A power cut in a flush could cost a node its data

**Found by** the tester of the core, on a file system that tears unsynced sectors. A lone node set all its data aside, although nothing synced had changed.

**Cause.** `ManifestCheck` cut off an unsound record of RocksDB's list of tables only if the file was zero from that record's last sector on. If an earlier sector of the
append was lost and a later one kept, RocksDB reported corruption.

**Fix.** The first unsound record is cut off if any sector that it reaches into is zero from the record on. A flipped bit is still damage.

**Cost.** The bytes cannot tell that from a synced sector that was zeroed later, since one append may hold several records. Such a store opens at an earlier flush. It is then either
replayed whole from the log, or set aside as before, because a table is gone or `RangeHost.requireLogFrom` finds the log too short. In that last case RocksDB has already
deleted the later tables, which no release could have opened.

**Test.** `TornManifestTest`: every subset of an append's sectors, with the header at every place round a sector's end.
