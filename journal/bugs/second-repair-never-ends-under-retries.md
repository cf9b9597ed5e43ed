# A repair of a last node's damaged keys never ended while clients retried them

**Found by** a tester of the fixes for damaged disks, on real processes. No release had it.

**How it showed.** Clients kept retrying writes of keys in a last node's bad block. A [repair with `--from`](last-node-with-a-bad-block-is-never-repaired.md)
had not ended after 70 s. Once the clients stopped, it took 2 s.

**Cause.** The repair stopped the damaged range only if it happened to be idle when asked. Each [failing write](one-write-stops-a-lone-range.md) holds the range for a flush,
so a few clients leave no such moment.

**Fix.** The range is given no more entries, and stops as soon as the writer is done with it. The entries that are left lie inside the reported window.

**In a mixed cluster** nothing differs, since such a repair waits for the end of the upgrade.

**Test.** `DamagedSurvivorTest.itDoesSoWhileClientsKeepRetryingWritesOfTheDamagedKey`.

**Cost.** The range applies nothing more once the repair asks, so writes that it had logged but not applied are left to the repair. It is looked at every 10 ms until it is idle.
Every range checks one more flag before it applies entries. Not measured.
