# A copy of a disk and its original each kept their own cluster time

**Found by** reading, and then reproduced in the simulator.

**How it showed.** Five nodes. Two of them and a third's original were on one side of a partition, and the other two and the copy on the other.
After eleven minutes both sides took writes, by timelines that nothing tied together. No reboot was needed.

**Cause.** A timeline was outlived once a majority of its members had said, ten minutes before, that they had no clocks. The copy said so truly, its two
neighbours gave theirs up for being stuck, and that made three of five. The original counted among another three of five.

**What cannot be told apart.** To the copy's side this is exactly a reboot of one node beside two dead ones. To the other side it is exactly two dead nodes.
So one of those two ordinary cases has to refuse writes.

| Option | Verdict |
|---|---|
| The side with the clocks stops | Two dead nodes of five would stop all writes if they shared a range. Reasoned |
| Tell a copy from a reboot by the machine's identity | A virtual machine that is restarted elsewhere keeps its UUID and MAC address, and that is the likeliest way to get such a copy. Reasoned |
| Ask for one member more than a majority | Fails with two copies, as when a whole zone is started again from replicated disks. Reasoned |
| Never outlive a timeline without an operator | Safe, but gives up cases that can be proved. Reasoned |
| **Leave out as many members as could be copies** | Chosen |

**Fix.** A copy whose original runs on is an old disk, and the guarantees already assume that no range loses most of its disks. So the copies are a set
that holds no range's majority. Each member names the voters of the ranges that it shares with other members, and `PossibleCopies` tries all 128 subsets.
A timeline is outlived only if the silent members and the largest such set together are no majority. Otherwise the nodes refuse writes until the silent ones return,
or `node lost` has named them all. The ten minutes are waited out even then, so a word that is given by mistake in a plain partition still does no harm.

This also closes a case without any copy, which was seen by reading. In a large cluster, a majority of the members can be cut off while they hold no range's majority.
The rest replace the timeline. Had those members rebooted, they would have outlived the old one, and at the healing the higher id would have won without the other's floor.

**Cost.** With a bare majority of the members present, writes used to go on after eleven minutes and now need an operator. Some range is down
in every such case. Four tests of the holdover now give that word, wrongly, and assert what they did before.

**A wrong guess.** The first test passed. Its fixture took the original to be node 5, but it was node 2, so the copy's side had no range to write to.
The older tests of `TwinsTest` had the same flaw, and pass with it mended.

**Tests.** `TwinsTest.aCopyAndItsOriginalNeverKeepTwoTimesHoweverLongThePartition`, and `PossibleCopiesTest`.
