# Damage across an idle log's last two batches passed for a torn write

**Found by** the simulator: seed 8324 of `log`.

**How it showed.** Five seconds after its last write, a log got 33 bad bytes. It opened without a word, and lacked three acknowledged changes.

**Cause.** The bytes reached from the last entries into the empty batch that was to prove them whole. The two are neighbours, so one
bad sector usually takes both. By reading, a whole node was still guarded: by `synced-to` if it was a range's only voter, and otherwise
by the checks for [old disks](../old-disks.md).

**Fix.** With that empty batch, every log writes its location to `synced-to`, which recovery already checks. The scenario is unchanged.

**Tests.** `WalTest.anIdleLogWhoseEndIsWipedFromAnyByteOnIsDamagedOrWhole`, and the seed.

**An option that lost.** A second empty batch would pass the scenario, whose damage is short, but would lie in the same sector.

**Second fix.** A busy log never fell idle, and so wrote no note. Now every log that is written notes its end once a second.
`WalTest.aLogThatNeverFallsIdleNotesItsEndToo` shows it. [The note's own loss](lost-log-is-taken-for-a-new-one.md) is noticed too.

**Third fix.** A log that was not an only copy still had no note of its last second. After a power cut, damage to just that end passed for
a torn write, and on a majority at once it lost acknowledged writes unnoticed. Now every log notes each batch before it is acknowledged, as a lone node's did.
One sync cannot do: a batch that was torn before its answer leaves the same bytes as one that was damaged after it. Doubting every torn end would stop a
cluster after each power cut. The two notes also lay 512 bytes apart, in one sector of most disks, and now have 4 KiB each.

Writes whose every copy is damaged are still gone. But their nodes now count as damaged, so no older value is served in their place.

**In a mixed cluster** a node of 0.7.0 keeps the gap. That release reads the first note, which has not moved.

**Tests.** `WalTest.aLogNoticesTheLossOfEachBatchOnceItIsAcknowledged`, and `aNoteThatIsTornAsItIsWrittenIsNoDamage`, which wipes a whole sector.

**Cost.** A second sync for every batch. With three nodes on three shared cores and 1,000 puts a second, the median went from 1.95 to 2.26 ms, and p99 from 9.7 to 10.1 ms, in one
run of 20 s each. A disk with slower syncs pays more. A node whose log loses its end is always rebuilt.
