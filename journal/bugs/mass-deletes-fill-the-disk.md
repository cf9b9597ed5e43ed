# Mass deletes filled the disk that they were to free

**Found by** following a lead, on a real node.

**How it showed.** A lone node's disk of 512 MiB was filled with keys of 1,000 bytes until it refused writes. All keys were then deleted, and the retention was cut.
In two runs of two the disk filled to the last byte, and the node exited.

A delete is a row until it is collected. Three things let those rows take the room that collecting them needs.

| Cause | Fix | Test in `DiskSpaceTest` |
|---|---|---|
| Leaders logged deletes at any rate until a measurement found the floor reached | A delete waits for room in the log like any other write | `aBurstOfDeletesFillsNoDisk`, with three small disks |
| A follower could take a quarter of its spare room after each flush, however many flushes came between two measurements. Puts filled it the same way | What it has flushed counts until a measurement has seen it, as on a leader | The same, with one small disk |
| Deletes were admitted down to the floor, so each step of collection let more in | They are refused halfway between the reserve and the floor, or at 192 MiB if that is less | `deletesLeaveMoreThanTheFloorForCollectingThem` |

The last fix alone would strand a disk that has only live keys and is just above its floor. So a leader that has refused a delete gives up its ballast, and the next try goes through
(`aLeaderGivesUpItsBallastForDeletesAndNotForOtherWrites`).

**On real nodes,** with eight pipelining clients and a kill at the fullest point, once each: the lone node deleted all keys, kept at least 14 MiB free, and took writes again.
A disk of 512 MiB beside two of 3 GiB kept at least 34 MiB. A lone disk of 256 MiB still filled; see below.

| Option | Why not |
|---|---|
| Change only the leader | The first attempt. A small follower beside two large disks still filled |
| Keep all of the ballast's room from the log | After another program has filled the disk, the metadata group could not raise the GC threshold. Reasoned |
| Drop the ballast whenever there is no room for deletes | Every full follower would spend it on other leaders' entries. Reasoned |

**In a mixed cluster** each upgraded node guards its own disk. No message is new, and entries are applied as before.

**Cost.** Deletes are refused up to 128 MiB sooner. A node with no ballast left and no history to collect needs that much freed by hand. With under 16 GiB to spare,
deletes are paced by flushes and measurements. A follower takes a quarter of its spare room in about a second at most, so a nearly full one falls behind sooner.

## A follower's last append

**Found by** `aBurstOfDeletesFillsNoDisk`, once [a faster log](../one-trip-for-a-batch.md) had changed its timing. A follower's disk of 16 MiB was overdrawn by 412 KiB.

**Cause.** A follower took an append while any room was left. An append has up to 512 KiB and is stored twice, and that disk's floor is 1 MiB.

**Fix.** Once half of the room is taken, an append's own size counts. Over five seeds the least free space rose by 113 to 811 KiB, to at least 1.5 MiB. With or without the log's copy, it had differed by under 30 KiB.

## A disk of 256 MiB

**Found by** a tester of the fix above. Deletes were refused at 25 MiB free, the retention was cut, and the node exited about 20 s later, in three runs of three.
It was started again in one of them. It served, and exited in the same way after 9 s.

**Cause.** A step of collection writes a segment while a partly read one of each input stays on the disk. The floor of 64 MiB holds four segments.
Under 1 GiB the floor is a sixteenth of the disk, but segments kept their 16 MiB.

**Fix.** A segment is at most a 64th of the disk, so the floor holds four again. In three runs the node kept at least 15 MiB free.
Two of them were long enough to delete all keys, which took under three minutes. The test is `SmallDiskTest.collectingGarbageFitsInWhatAFullNodeKeepsFree`.

| Option | Why not |
|---|---|
| A floor of 64 MiB on every disk | A disk of 256 MiB would refuse writes when half full, and always be nearly full. Reasoned |
| Shorter steps when room is short | An input's file goes only once all of it has been read. Reasoned |

**In a mixed cluster** nothing changes. No format changes, and a reader takes segments of any size.

**Cost.** A disk under 1 GiB has more files. While it is full, collection pauses after each step, so smaller steps slow it down.

**Left.** Segments that 0.7.0 wrote, or that came from a node with a larger disk, keep their size until they are rewritten. Collecting them can still need more than the floor.
`SmallDiskTest.collectingLargeSegmentsFromElsewhereFitsToo` is expected to fail. It was not tried on real nodes.
