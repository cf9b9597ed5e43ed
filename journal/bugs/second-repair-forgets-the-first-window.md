# A second repair forgets the first one's window

**Open.** No test shows it.

**How it would show.** A span is repaired twice, the second time with no survivor. A change feed that delivered writes which the first repair lost, and was away through both, goes on with no error.

**Cause.** [A feed learns of a window](feed-goes-on-over-lost-writes.md) from the range's own state, and a range that is built from backups alone inherits none.

**A fix to try.** Give such a range the windows that `LostWindows` keeps in the metadata group.
