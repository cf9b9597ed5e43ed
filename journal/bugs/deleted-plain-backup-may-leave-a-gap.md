# A deleted plain backup may leave a gap that retained history could fill

**Found by** the simulator: seed 700416 of `collection`, before 0.6.0 was released. Today's code takes another course with that seed, and passes.

**How it showed.** A collection got its first key, and the operator deleted a plain round. The schedule did not save that round's time again.

**Cause,** not proved. No incremental follows a plain backup once there is a key, and the encrypted full may have begun already.

**A change that was undone.** The check was taken to be wrong, and excused the time of every plain backup that is deleted after the first key.
The fifth tester of the fixes to backups found that too wide: on real nodes the schedule filled such a gap before, during and after the encrypted full.
The check is as strict as before.

**Not fixed in 0.6.0.** Only moments whose backup the operator has deleted are concerned. Since 0.7.0 a plain collection is refused a key.
