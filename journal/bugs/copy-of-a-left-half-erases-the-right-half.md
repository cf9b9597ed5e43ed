# Copies of a split's left half erased the last keys of its right half

**Found by** `cluster` seed 7928 at b425f5b8, which never became whole. It looked like a stall, and was a loss.

**Cause.**

1. Nodes 1 and 3 commit a split while node 2 is far behind. Node 3 stops before it hears of the commit. So the right half has one replica, and its second copy lies in node 3's unsplit range.
2. Node 2 gets a copy of the left half, whose log then begins after the split.
3. Node 1 loses its replica of the right half, or its disk.
4. Node 3 returns. No leader can match its log, so it gets a copy of the left half too. That erases its unsplit range.

A replica gives its data up for a copy because a majority has gone on without it. That held for the left half, and said nothing of the right. One lost disk was enough.

**Fix.** No copy of a left half is finished until the right half has committed an entry, which needs a majority with data. The offer is still made, since it clears the receiver's unsplit range
out of the way of the right half's copy. After step 3, node 3 then has the longest log, is elected, and learns of the commit from node 2's descriptor.
Only a range's last change matters: whoever logs a later one has heard that the split is committed. No message or file changes.

| Option | Verdict |
|---|---|
| Node 3 refuses the copy while it has a split in its log | Keeps the keys, but never learns whether its entry is the committed one |
| Copies name the index and term of past splits | Needs a new format, and a list with no natural bound |
| Offer no copy until a majority knows of the commit | Both halves stop for good if node 3 never returns |

**Cost.** A copy that begins just after a split may be tried again 0.3 s later.

**Tests.** `UnappliedSplitTest`.
