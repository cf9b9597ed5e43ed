# Set-aside data blocked the rebuild on a disk that was over half full

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** A node whose disk was 70% full met damage in its log, and set its data aside. The rebuild stopped when the disk
was nearly full. The manual said to keep the folder until the rebuild was done, so the ranges stayed at two replicas.

**Cause.** Only the operator deleted a `set-aside-N`.

**Fix.** The folder may be the last copy of something, so `SetAsideData` deletes it only when all of these hold:

- The disk is too full to be given replicas. Some range has lost one for good, and no other node can take it.
- On fresh reports, most of the replicas that each range should have are sound and keep up, in the metadata group too.
- Its identity file is sound, and names this cluster. It lies on this disk.

The second is what a leader asks before a damaged replica gives its data up.

**A fix that failed.** The first asked only whether any range was short. The second tester of the fixes to the core stopped a peer
for 15 s, and a node that had long been rebuilt deleted its folder. A node that is down, but not dead, now counts as coming back.

**Rejected.** Building on the set-aside store. Without its log, a node cannot show that a store is not an old one.

**Tests.** `SetAsideDataTest`. It takes the place of a test that wanted the folder gone on a roomy disk too.

**Cost.** 0.5.0 said that only the operator deletes such a folder. A folder with a damaged identity still has to be moved by hand,
and so has any while the metadata leader runs 0.5.0.
