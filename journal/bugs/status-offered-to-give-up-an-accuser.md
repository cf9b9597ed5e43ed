# `status` advised `node lost` for the peer that had exposed an old disk

**Found by** the tester of [the fix for old disks that are noticed late](old-disk-noticed-late-stops-its-ranges.md).

**How it showed.** Node 5 ran, and had shown node 4's disk to be old. `status` said that node 4 was waiting for it, and to start it
or declare it lost. That command is refused while the node answers. Once it was down, by reading, it would have let in replicas that were known to be old.

**Cause.** Such a peer never vouches and is ignored, so it counted as both awaited and silent.

**Fix.** `SilentPeers` leaves it out of the wait that operators are shown. The replicas wait as before, and the warning about the old disk stays.

**Test.** The transcript `status-does-not-offer-to-give-up-the-node-that-exposed-an-old-disk`.

**Cost.** That wait no longer makes `/readyz` answer 503. An operator who gives `node lost` unadvised is still obeyed.
