# Restores pass the check for room, and fill the disks

**Found by** the tester of an operator's work.

**How it shows.** Disks reach their reserve, the jobs stand still, and other tenants' writes get `UNAVAILABLE` until an operator cancels. `job show` often names no reason. There are two triggers.

- Three restores of 100 MiB each run side by side, on a node with room for 260 MiB.
- One `{tag}` of 180 MiB is restored to four nodes with room for 150 MiB each. Three such nodes refuse it.

**Likely cause.** `RestoreSpace` takes the room that the nodes report, and subtracts nothing for unfinished loads. It also adds up all nodes' room, though a `{tag}` is never split. Imports and online restores seem to be checked in the same way.

**Open.** Subtract what unfinished loads have yet to write, and require the largest slice after renaming to fit on enough nodes. A load should also wait, and say so, before it takes the room that clients need.

**Test.** Both of `SharedRoomTest`, which are expected to fail.
