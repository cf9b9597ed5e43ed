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

### In the product

Real logs of 128 MiB, recycling, each in a cgroup of 170 MB, took turns of 50 ms with a bare write and sync. They ran in the real-time class, since the cores were busy. Batches had 10 KB,
and the logs' times include four changes of thread. Microseconds, from one run:

| | Median | p90 | p99 |
|---|--:|--:|--:|
| 0.7.1 | 894 | 1,643 | 3,792 |
| Direct, with notes | 827 | 1,567 | 4,451 |
| With the copy | 585 | 1,130 | 3,040 |
| The bare write | 236 | 448 | 1,418 |

In a quieter moment the bare write took 152 and the log's own disk calls 223. Handing the batch to the writer and back took 30 each way, encoding 3, and parity 18. Summing by words made that 4.

**The inode write is still there.** Each write changes the file's time, and ext4 without a journal writes that in `fdatasync`. Flushing the device through a clean third file saved 100 to 150 of about 550 µs. It lost:
the log's own durability would rest on no contract. With a journal, `fdatasync` does not write a time at all. That is from reading, and was not measured.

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
By time alone the limit would be higher: the copy took 743 µs against 1,063 at 128 KiB, 802 against 940 at 256, and 1,178 against 1,037 at 512.

Bytes that differ before the last batch cannot come from a power cut. They are mended, and the node is rebuilt in its turn. The last batch is mended without a word to the operator, since a tear looks the same.

Release 0.7.1 would take the ring for damage, so the notes stay until the upgrade is final. The ring then replaces them by one rename.

## The tail

The guess was that flushes, compactions and deletions queue in front of the log. **Mostly it is the writer that waits for a core.** A batch sleeps three or four times, and beside a busy thread any waking can cost a tick.
Here each core had one thread that only spun. Batches of 12 KiB, with the waking before them, in microseconds:

| The writer | Median | p99 |
|---|--:|--:|
| As it is | 225 | 4,447 |
| With a slice of 0.1 ms | 222 | 3,870 |
| Ten levels of niceness above the busy threads | 212 | 613 |
| In the real-time class | 159 | 903 |

Then the writer ran in the real-time class, beside another thread that wrote to the same disk:

| The other thread | p99 at 60 MB/s | Flat out: p90 | p99 | Its MB/s |
|---|--:|--:|--:|--:|
| None | 1,943 | 613 | 1,576 | |
| Cached, a sync each 2 MiB, as the store does | 1,622 | 2,046 | 4,741 | 570 |
| Cached, a sync each 512 KiB | 1,016 | 1,100 | 2,680 | 340 |
| Cached, `sync_file_range` each 256 KiB | 1,323 | 1,260 | 2,851 | 390 |
| Direct, a sync each MiB | 1,154 | 1,925 | 3,756 | 660 |
| Direct, a sync each 256 KiB | 841 | 1,029 | 2,878 | 350 |
| Deleting a file of 16 MiB, with `discard` | 1,528 | 1,167 | 4,397 | |

- At a store's usual rate no way stands out from the disk's noise. Smaller slices would cost it a third of its top speed, so it keeps 2 MiB. A slow cloud disk may judge otherwise.
- A new segment is zeroed flat out, and is in no hurry. Its steps went from 1 MiB to 256 KiB.
- Recycling costs four syncs for each 32 MiB, on another thread. It was left alone.
- The writer could start the next batch without asking the loop. That would save at most the 60 µs above, and cleaning and checkpoints would need a lock. It was not built.

## Evidence

The `ends` scenario cuts the power at any step, of a start too, and opens copies of what is left. Over 10,000 seeds no plain cut was taken for damage, and no log opened without an acknowledged entry.

| Harm | Refused with notes | With the copy |
|---|--:|--:|
| One block of either file is flipped, wiped, garbled or taken back | 60% | 9% |
| The cut leaves rubbish in a block that was being written | 37% | 11% |
| Both files | 97% | 57% |

The scenario keeps no parity, and has large batches and frequent starts, which account for the 9%.

The simulator tore every write at 32 bytes, which no disk does, and the ring could not be told from damage under that. Writes that consist of whole sectors now tear at 512. The log's own still tear at 32.

Eighteen errors were planted, one at a time. 500 seeds caught fifteen, the rarest in 3 seeds. One more, a rare tear taken for damage, took 3,000 seeds.
The last two showed gaps in the tests, which now catch them: a mend that is not synced, and a half-made ring under new notes.

**What nothing can tell:** the disk drops the copy's write, and the log's end is damaged too. A dropped note had the same effect.

## Cost

The copy is 110% of a batch, and at least 8 KiB, where the note was 4. A start writes 2 MiB. Entries that have left memory are read from the disk the first time, where a roomy page cache used to have them.

A faster log also let a follower with a tiny disk fill it in `DiskSpaceTest`, which showed [an older fault](bugs/mass-deletes-fill-the-disk.md#a-followers-last-append).
