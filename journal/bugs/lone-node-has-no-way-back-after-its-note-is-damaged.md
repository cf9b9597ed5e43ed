# A lone node that lost only `synced-to` had no way back to its data

**Found by** a tester of the log's notes, on real processes. It was in no release.

**How it showed.** The file was deleted, and the node set its data aside. The operator put the data back as the manual said, and the node set it aside again.

**Cause.** A node cannot tell that loss from [the loss of the log's end with it](lost-log-is-taken-for-a-new-one.md). So it is right to refuse,
but nobody could overrule it, and a lone node has no other copy.

**Fix.** The operator creates `synced-to.lost` beside the log. The next start does without the lost notes, writes new ones and deletes that file.
A note that can still be read is still obeyed.

**In a mixed cluster** nothing changes. Earlier releases need no notes.

**Test.** `WalTest.anOperatorCanExcuseLostNotesForOneStart`.

**Cost.** Two more listings of the log's folder at a start.

**An option that lost.** Starting with a warning would serve old values if the end was lost too.
