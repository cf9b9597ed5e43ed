# A feed went on from a cursor that lost nodes had given after the repair

**Found by** `python3 -m faults.repairs`, on a machine that was short of CPU.

**How it showed.** A consumer's copy lacked 168 writes, and it had got no error. Three lost nodes had been started again, and took ten seconds to hear of their removal. The missing writes were of those seconds.

**Cause.** The lost nodes served their old range, as the manual warns. They took the consumer's cursor, which had met the repair, and moved it on over a time in which they saw no write. The cursor still
said that it had met the repair, so the real range took it back. Only a bare timestamp's tag was checked.

**Fix.** After a repair, a cursor is refused too if the time of its last pass has [another history's tag](../ledger-of-history.md). A cluster that has had no repair skips the check. Cursors name their cluster, and a restore
that changes the tag would otherwise stop the feeds of all other keys.

**What is left.** Lost nodes can also finish a pass that a real node began, and the cursor then keeps a good time. They cannot know of the repair, so that is part of the assumption behind `--destroyed`.

**Test.** `FeedInRepairTest`.
