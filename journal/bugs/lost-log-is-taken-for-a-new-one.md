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

**Cost.** One more rename and sync for each segment, on the thread that prepares files. A cluster of one node syncs twice for
each batch, one after the other. A node whose disk is rolled back
without a reboot is always rebuilt, even if nothing acknowledged was lost.

## The note was lost with the end

**Found by** reading, and then shown on a lone node of 0.7.0. Its log's end was wiped and `synced-to` deleted across a reboot, and it served an overwritten value.

**Cause.** A crash could tear the file, and a log need not have one. So a missing or unreadable file proved nothing.

**Fix.** Every start writes the file anew, by a rename. It holds two notes, written in turn, each after its batch is synced. A crash can
tear only one, and then the log goes on beyond the other. Any other state is damage, once the identity shows that [this release has opened the log](first-start-of-an-upgrade-cut-short-sets-data-aside.md).

**In a mixed cluster** the old rule holds. Release 0.7.0 reads the first note, which has its old place and form.

**A wrong guess.** One note for each batch seemed enough. The test showed that the first batch after a start could still vanish with its note, since the other
note was older than the batch's start.

**Tests.** `WalTest.aLostEndIsNoticedThoughItsNoteIsLostToo` and `aNoteThatIsTornAsItIsWrittenIsNoDamage`.

**Cost.** Two more syncs at a start. A node that loses only `synced-to` now counts as damaged, since it cannot tell whether it lost more.
[An operator can overrule that](lone-node-has-no-way-back-after-its-note-is-damaged.md).

**No fix is possible** if both files go back to an earlier, sound state. That is [a disk that was rolled back](rollback-without-a-witness.md).
