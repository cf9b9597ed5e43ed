# The collection scenario wanted a deleted round saved again

**Found by** the simulator: `collection` seed 700416, on e2e29943 with ad345a44 applied. Later commits have other traces.

**How it showed.** The check that a schedule leaves no gap failed for 3 s.

**Cause.** The check was wrong. The collection got its first key, and the schedule began the encrypted full that holds the time since the last plain round. The operator then
deleted that round, whose 3 s are exactly the gap. No encrypted incremental can follow a plain backup, and the full had fixed its start. After a deletion the check
starts again from the schedule's last job. That lay before the round, so it asked for moments that the operator had deleted by name.

**Fix.** The check leaves out the period of a plain backup that the operator deletes from a collection with a key. It asks for every moment before and after, as it did.

**Test.** The seed, which passes on that commit with only this change.

**Cost.** None to the system.
