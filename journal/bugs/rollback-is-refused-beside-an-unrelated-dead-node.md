# A rollback was refused beside an unrelated dead node

**Found by** reading, and shown in the simulator.

**How it showed.** Of seven nodes one was tight and one dead, and they shared no range. `restore --replace` said that it could not fit.

**Cause.** [The check](rollback-counts-a-dead-nodes-disk.md) counted the nodes without room over the whole cluster.

**Fix.** It counts them in each range that has a disk which the job would fill. The prefix's own ranges would not do, since that disk is then full for other keys too.

**A second fix.** A reader of the first saw that it left out the metadata group, whose followers fall behind on a full disk like any others. With two of its five
voters dead, a rollback was accepted that would fill a third, and no job could have been cancelled then. The simulator showed the acceptance. That group is now counted too.

**In a mixed cluster** a leader of 0.7.0 checks as before.

**Tests.** `RollbackRoomTest` and `RestoreSpaceTest`. The latter gave all its nodes one id, and now tells them apart.

**Cost.** Preparing a restore or an import walks the directory once.
