# A lost log was taken for a new one

**Found by** the tester of suspicions about the core, in 0.5.0.

**How it showed.** After a kill, the log's files were deleted on every node, or only the newest on a lone node, or one bit of
its last batch was flipped. Old values were served with no warning. A lost store was likewise rebuilt under the same id.

**Cause.** Nothing recorded that a log or a store had ever existed, or which file was the log's newest. When the note in
`/dev/shm` proved that the log had gone back, the node only doubted its disk, and went on if no peer knew better.

**Fix.** The identity says whether the store and the log have been created, and from then on a missing one is damage. An
empty file, `newest-is-N`, names the newest segment. A log that ends before the machine's note is set aside at once. So is a
log that has the node's own id among its peers, and a store that is behind the start of its log.

A log whose end was wiped across a reboot looks like a torn write, and a lone node has no peer that remembers more. So while a node
is the only voter of some range, it writes the log's end to a second file, `synced-to`, after each sync and before any answer.

**A fault of the fix.** Release 0.5.0 deletes the unused newest segment at its start, and leaves `newest-is-N` alone. Killed just
then, it left a sound log that this release called damaged. Until the cluster's upgrade is complete, that one segment may be missing.

**Tests.** `EveryFileTest` deletes, flips and clones each file of real directories. Also `WalTest` and `OldDiskTest`.

**Left.** Damage that takes both the log's end and `synced-to` goes unnoticed on a lone node, like a whole disk that is rolled back
across a reboot.

**Cost.** One more rename and sync for each segment, on the thread that prepares files. A cluster of one node syncs twice for
each batch, one after the other. A node whose disk is rolled back
without a reboot is always rebuilt, even if nothing acknowledged was lost.
