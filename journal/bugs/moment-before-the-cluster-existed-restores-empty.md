# A moment before the cluster existed was restored as empty

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A successor's backup `--with-history` claimed the four hours before it was formed. `init --restore --as-of` such a time opened
with no keys.

**Cause.** The history began at the GC threshold, which knows nothing of the founding.

**Fix.** It begins no earlier than the founding, or the end of a restore from another cluster. Earlier times are refused for `--as-of`. The first try
read the clock when the first rows were written, but the cluster has no time then. The first leader now counts back once it has one. See [the
design](../breaks-in-history.md).

**In a mixed cluster** a leader of 0.7.0 plans as before. The founding is unknown if an earlier release formed the cluster, or its first leader died
within seconds. A later leader then notes a time by which it existed. A full that reaches further back lacks `sound_past`, so its empty
moments are refused. That field now vouches only for the time from its own full on. For existing backups see [the second fix](backup-of-0.7.0-restores-the-time-before-its-cluster.md).

**Test.** `BreaksInHistoryTest`.

**Cost.** One metadata row.
