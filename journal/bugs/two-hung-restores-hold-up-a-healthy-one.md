# Two hung restores held up a healthy one

**Found by** the reviewer of the manual, by reading, before 0.6.0 was released. It was reproduced only in the simulator.

**How it shows.** On a heap of 1 GiB, two restores hang on one collection. A third, from another collection, loads nothing in
three minutes, and waits for "memory that other restores hold". Beside one hung restore it completes.

**Cause.** A lane that hangs keeps its buffers. Each restore could take three quarters of the restores' budget, in up to twelve
lanes of 6 MiB, and nothing limited what several take together. By calculation it takes about one hung restore for each GiB
of heap, and at least two.

**Fix.** All restores of one collection share those three quarters.

**Cost.** A second restore from the same collection may wait until a lane of the first has ended.

**Left.** Two collections that hang at once still take it all (`alsoIfTheyReadTwoCollections`, expected to fail). The
[overdraft of uploads](hung-backup-of-large-values-holds-up-a-healthy-one.md) would cover that, but the heap has no room
for a second one.

**Tests.** `HungMemoryTest.aHungRestoreLeavesRoomForAnother` and `twoHungRestoresLeaveRoomForAnother`.
