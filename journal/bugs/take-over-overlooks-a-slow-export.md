# A take-over overlooked an owner that was exporting slowly

**Found by** `OwnershipTest`, once a change to the log had shifted the simulator's timing. No release had it.

**How it showed.** Without `--force`, a second cluster took the collection from an owner whose full backup was running at a low `export.rate`. That full could then not complete.

**Cause.** The watch of 3.5 s was sized for rounds, which come every 3 s. An export that does not fill its files stores one every 4 s, so a watch could fall between two.
The test had passed only by where its watches happened to begin.

**Fix.** The watch takes 8.5 s if the owner has an unfinished job, begun in the last two days, and no round since 9 s before that job began.

A longer watch for every unfinished job would cost a continuous owner's successor its ten seconds, and that owner shows itself by its rounds anyway.
The price is five seconds more to take over from an owner without rounds that died during a backup, or whose failed job has left files.

**What stays unseen.** An export that stores nothing for 8.5 s, such as a paused one. One whose owner stopped its rounds meanwhile gets only the short watch.

**Tests.** `OwnershipTest.aSlowExportIsSeenWheneverTheWatchBegins` and `anOwnerThatIsAtWorkKeepsItsCollectionUntilItDies`.
