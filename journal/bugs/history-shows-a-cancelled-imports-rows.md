# `history` showed a cancelled import's rows

**Found by** a tester of restores and imports, on real processes.

**How it showed.** Expired rows showed as a key's newest `put`, and others as a `del` of a key that never existed.

**Cause.** `history` kept the last version of every closed period, and undoing deletes only live keys.

**Fix.** Of an undone load, only a value that is live at its end is listed. Manifests do not say how a job ended, so `--from` leaves out a load that
found and left the key absent. See [the design](../breaks-in-history.md).

**In a mixed cluster** a leaseholder of 0.7.0 answers as before.

**Test.** `BreaksInHistoryTest`.

**Cost.** `history --from` also omits a complete import's rows that had expired before it ended. No read saw those.
