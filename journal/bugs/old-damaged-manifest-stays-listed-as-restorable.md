# What `backup verify` found damaged stayed listed as restorable

**Found by** reading, and shown by a tester of collections, on real processes.

**How it showed.** An old full's manifest was damaged, behind 260 newer backups. `backup list` offered its period, also after `backup verify` had failed.

**Cause.** A listing reads only some manifests and no data, and verifying left no trace.

**Fix.** Verifying leaves an empty file in `damage/` for each such backup, and removes it once the backup is sound or gone. The log's
`suspects` would not do: they hold 64 ids, and a schedule clears those whose manifests are sound. A restore
[goes round a noted backup](listed-moment-restores-through-a-damaged-full.md) if it can. Deletions ignore the notes, and read for themselves.

**A mixed cluster.** Commands and nodes of 0.7.0 do not see the notes.

**Test.** `DamageNotesTest`.

**Cost.** Two listings of an empty folder for each `backup list`. Without the right to write, verifying says that it could not note the damage.

**Left.** Damage that nobody has read cannot be known.
