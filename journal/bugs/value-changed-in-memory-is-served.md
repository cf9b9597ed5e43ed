# A value that changed in a leader's memory was served

**Open** in part.

**Found by** reading, and by the simulator's seeds 4684 and 7826. It was not tried on real processes.

**How it showed.** A read asks one replica. The [running hash](../running-hash.md) covers a value as it is applied, and the audit comes by within a month.

**Cause.** Files have checksums, but the cache of newest values had none. A key that is read often stays there for as long as the node runs.

**Fix.** Each cached entry has a checksum of its key, value, timestamp and deadline. An entry that fails it is dropped with a warning, and the key is read from the disk.
Nothing stored or sent changes, so in a mixed cluster each upgraded node has the fix.

**Test.** `CacheShardTest` flips each bit of an entry.

**Cost.** Four bytes for each entry, and a CRC32C for each hit. It was not timed.

**Still open.** A value can change in a memtable or in a buffer on its way out.
A write that was misapplied is served for about a second. Reading two replicas for every get would close these,
at a round trip each. We had no time to try it.

**No fix is possible** for `range trust --uncompared`. It is used when one copy is left. A sound copy of one history and a damaged copy of another can have the same bytes,
so only refusing both would be safe. That is the default, and the option is the operator's choice to go on.
