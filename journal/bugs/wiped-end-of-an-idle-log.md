# Damage across an idle log's last two batches passed for a torn write

**Found by** the simulator: seed 8324 of `log`.

**How it showed.** Five seconds after its last write, a log got 33 bad bytes. It opened without a word, and lacked three acknowledged changes.

**Cause.** The bytes reached from the last entries into the empty batch that was to prove them whole. The two are neighbours, so one
bad sector usually takes both. By reading, a whole node was still guarded: by `synced-to` if it was a range's only voter, and otherwise
by the checks for [old disks](../old-disks.md).

**Fix.** With that empty batch, every log writes its location to `synced-to`, which recovery already checks. The scenario is unchanged.

**Tests.** `WalTest.anIdleLogWhoseEndIsWipedFromAnyByteOnIsDamagedOrWhole`, and the seed.

**An option that lost.** A second empty batch would pass the scenario, whose damage is short, but would lie in the same sector.

**Left.** A log that stops before it falls idle has no such note of its last batches, unless it is an only copy. A note for every
batch would double the syncs.

**Cost.** At most one more sync a second, on the thread that writes batches. It was not timed. A node whose idle log loses its end is
now always rebuilt.
