# One bit in a node's identity made the others set their data aside

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** A flip turned node 3's id into 7. Within a second of its restart, both sound nodes had set their data
aside.

**Cause.** The file had no checksum. The node introduced itself under the new id, and its peers took what it remembered of
their logs for the first answer of a new peer, which made their disks look old.

**Fix.** The small files end with a checksum field, which earlier releases ignore. One without it must have no unknown field,
its id must go with its token in the lists of founders and peers, and it is then written again with a checksum. A node also
ignores the introduction of a known token under another id, since the damaged node may run an earlier release.

**Tests.** `SmallFilesTest`, `RosterTest`, `EveryFileTest`.

**Left.** A flip in the cluster's id that happened before the upgrade is not noticed, and that node never rejoins.

**Cost.** None that is known.
