# A backup tried during an unmount broke the waiting schedule

**Found by** the tester of backups, in 0.5.0.

**How it showed.** A `backup create` was refused while the share was away, but left a new collection under the bare
mount point. The schedule took that for its own, failed, and let its history go.

**Cause.** The schedule asked only whether some collection was there.

**Fix.** `DestinationCheck.requireCollection` compares the collection's id, and the runs wait. A collection that has
only lost its identity is known by the schedule's last backup.

**Tests.** `ScheduleHoldTest.aCollectionUnderTheBareMountPointIsNotTakenForItsOwn`, and
`aCollectionThatLostItsIdentityIsStillItsOwn` for the other side.

**Cost.** A collection that was replaced on purpose needs `schedule resume`.
