# One trip to the disk for a batch

## The problem

A trace of slow writes beside a backup gave 43% of those over 12 ms to a log that was slow while a bare sync was not. A batch of 0.7.1 made
six trips to the disk in turn. Under a memory limit a recycled segment has left the page cache, so Linux read each page before the log
overwrote it. Then came the write, an inode write and a flush, and a second write and flush for [the note of the log's end](bugs/wiped-end-of-an-idle-log.md).

That note has to follow its batch. It is all that tells an acknowledged batch that was later wiped from one that a power cut tore.

## The roofline

One write and one flush. A C program wrote batches of 12 KiB in each way, 20 at a time in turn, 500 in all, to files that had been written before.
The disk is a virtio device with a write cache and no FUA, under ext4 without a journal, and other work shared it. Microseconds:

| Way | Median | p90 | CPU |
|---|--:|--:|--:|
| 0.7.1, pages not cached | 874 | 2,623 | 357 |
| 0.7.1, pages cached | 671 | 2,112 | 289 |
| Direct, two syncs | 659 | 2,063 | 242 |
| Two files at once, each with its `fdatasync` | 619 | 1,781 | 209 |
| Two files at once, with `RWF_DSYNC` | 530 | 1,572 | 135 |
| Two writes in turn, one `fdatasync` | 475 | 1,710 | 198 |
| **Two writes at once, one `fdatasync`** | **387** | **1,253** | 166 |
| One write of twice the size | 348 | 1,203 | 138 |
| The floor: one copy, one `fdatasync` | 361 | 1,271 | 135 |
| The floor through the page cache, in whole pages | 457 | 1,598 | 197 |

- `RWF_DSYNC` was the first plan. Without FUA each write brings its own flush, so it has half of the gain.
- One write with both copies is the fastest, and lost. One lost write, or one file that is cut short or put back, would take both unnoticed, and 0.7.1 notices those.
- So the copy has its own file, and shares the log's flush. The log always gets a real `fdatasync`, so durability rests on nothing new. Only the copy rests on ext4's and
  XFS's flushing the whole device. Elsewhere it gets its own sync. A copy that lags is never taken for damage.

Without asynchronous I/O the two writes go in turn. Without direct I/O they go through the cache, still in whole pages, so nothing is read.

## Torn or damaged

The copy is a ring of 2 MiB in the file `synced-to`. Each sector of 512 bytes holds a piece of the log, its place, the ends of the batch that wrote it, and a checksum.
A batch's place in the ring follows from its place in the log. A start writes back what the log lacks, replays the log, and then looks at the sectors that a further batch must have written.

| It finds | So |
|---|---|
| Any sector of a batch that began behind the log's end | Damage |
| One of those sectors is sound and older | That write never ended, so nobody was answered |
| All are newer or unreadable | Damage |

A batch writes at least ten sectors, so that one bad block of 4 KiB cannot hide all the older ones.

| Option | Why not |
|---|---|
| Fill unused space with a pattern, and take anything else for damage | The first design. Each recycled segment would be written twice. With checksummed sectors the ring's last round is the pattern |
| Only a note, written with the batch | A whole note beside a bad batch is both a tear and damage. The copy makes that question needless |
| Copies one after another, each in blocks of its own | After a wipe nobody knows where the next would have begun |
| A parity block with each copy | It would only help a cut that garbles the copy's sector and also tears the log. Reasoned |

A batch of over 128 KiB is not copied. It is synced, and then its ten sectors say so. That keeps a bulk load from writing everything twice.

Bytes that differ before the last batch cannot come from a power cut. They are mended, and the node is rebuilt in its turn. The last batch is mended without a word to the operator, since a tear looks the same.

Release 0.7.1 would take the ring for damage, so the notes stay until the upgrade is final. The ring then replaces them by one rename.

## Evidence

The `ends` scenario cuts the power at any step, of a start too, and opens copies of what is left. Over 10,000 seeds no plain cut was taken for damage, and no log opened without an acknowledged entry.

| Harm | Refused with notes | With the copy |
|---|--:|--:|
| One block of either file is flipped, wiped, garbled or taken back | 60% | 9% |
| The cut leaves rubbish in a block that was being written | 37% | 11% |
| Both files | 97% | 57% |

The scenario keeps no parity, and has large batches and frequent starts, which account for the 9%.

The simulator tore every write at 32 bytes, which no disk does, and the ring could not be told from damage under that. Writes that consist of whole sectors now tear at 512. The log's own still tear at 32.

Eighteen errors were planted, one at a time. 500 seeds caught fifteen, the rarest in 3 seeds. The other three showed gaps in the tests: a mend that is not synced, a half-made ring under new notes, and a rare tear.

**What nothing can tell:** the disk drops the copy's write, and the log's end is damaged too. A dropped note had the same effect.

## Cost

The copy is 110% of a batch, and at least 8 KiB, where the note was 4. A start writes 2 MiB. Entries that have left memory are read from the disk the first time, where a roomy page cache used to have them.

A faster log also let a follower with a tiny disk fill it in `DiskSpaceTest`: it took appends of 512 KiB while any room was left. An append's own size now counts.
