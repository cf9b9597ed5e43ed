# Held values filled a small disk

**Found by** a tester of [the admission by cost](../cost-of-a-write.md), on real processes.

**How it showed.** Three connections pipelined transactions across eight ranges, each with four `EXPIRE`s of 4 MB. Disks of 512 MiB filled for a moment, and nodes exited.

**Cause.** Held values go to RocksDB, in the journal's pages and in saved states. Its files had about 50 MiB after a compaction, and 180 MiB when a node exited.
A compaction writes its output before it deletes its input, and asks for no room. The disk's whole reserve was 64 MiB. A range with large holds and no receipts
was also saved again with every batch.

**Fix.**

- What RocksDB may write unasked counts as used: a copy of all its files, and twice its buffers. Admission, the reserve and the ballast all go by that figure. It preallocates nothing.
- On a tight disk the store has RocksDB compact once half of its bytes are outdated. Otherwise idle garbage could keep the disk full.
- Ranges that mostly hold values are saved only once that frees as many bytes of pages as all such saves write.

**What did not work.** Three earlier attempts each guessed a factor or changed one option: charging a held value four times, turning off preallocation alone, and wanting eight times the held
bytes spare. None followed the size of RocksDB's files, which outlive the holds.

**Not built.** A hold could name the stored version and not copy it. But that version can expire and be collected before the commit. A node could also
[survive `ENOSPC`](../full-disks.md), but each write path would need an undo. It still exits if another program takes the last block.

**A mixed cluster.** No format or entry changes. A node of 0.7.0 can still fill its disk.

**Tests.** `HeadroomTest`, and `WriteCostTest.preparesAreChargedForTheSavesThatTheyBringAbout`.

**Cost.** A disk is full sooner by the size of RocksDB's files, and `status` shows that much less free space.
