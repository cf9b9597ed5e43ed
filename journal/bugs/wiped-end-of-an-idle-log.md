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

**Open.** A log that is not an only copy has no note of its last second. If a power cut is followed by damage to just that end, the node takes it for
a torn write. It is then an old disk, which its peers notice, so a write is lost only if this happens on a majority at once.
A note for every batch would close that. We did not try it: it puts a second sync into every write of every cluster.

**Cost.** One more sync a second, on the thread that writes batches. It was not timed. A node whose log loses an end that was noted is always rebuilt.
