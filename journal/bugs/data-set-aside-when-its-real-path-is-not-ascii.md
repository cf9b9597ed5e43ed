# One start without UTF-8 made every node set sound data aside

**Found by** the tester of what the code assumes of the outside, in 0.5.0.

**How it showed.** `--dir` was a link into `/données`. Started once with `LANG=C`, all nodes called their stores damaged.

**Cause.** RocksDB was given a mangled path, and any "No such file" or invalid argument from it counted as damage. By
reading, a failed `stat` of the identity also counted as a missing file.

**Fix.** A path that would not reach RocksDB unchanged is refused at the start. Only the messages that name a missing index
or table count as damage. A file is missing only if the system says so.

**Tests.** `DataDirectoryTest`.

**Wrong guesses.** We expected RocksDB to call a table that it cannot look at corrupt, and guarded against that.
`ManifestTest` passed without the guard, so it went again.

**Cost.** A path with a character beyond the basic plane, such as an emoji, is refused too.
