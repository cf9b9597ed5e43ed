# `status` offered a repair that can lose writes, where `node lost` was enough

**Found by** a study of 0.7.1 under failures.

**How it showed.** One of nine nodes was dead, and another lost power and returned. The ranges on both waited for the dead one's word, and the first advice in `status` was `range repair --lost`.

**Cause.** `NodeCommands.remedy` knew only that some ranges took no writes, and that some node was down.

**Fix.** If most voters of such a range run, it names `node lost` first, and a repair only if that does not help. It always says that a repair can lose writes.
The repair is still named, since a survivor may also be damaged.

**Test.** The story `status-shows-a-wait-while-the-metadata-group-serves`.
