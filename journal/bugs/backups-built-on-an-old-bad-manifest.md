# Backups were built on an old manifest that had gone bad

**Found by** the author and the tester of [the collection's log](../collection-log.md), who listed it as a known issue. No release had it.

**How it showed.** A manifest that was lost or damaged after 256 newer backups stayed listed. Incrementals and rounds were called complete, though none could be
restored, and no full was started. `backup delete` could remove the only sound way round it.

**Cause.** 0.6.0 read every manifest for every command. The log replaced that with the newest 256, a bound by count, while what a backup needs is its chain.

| Option | Why not, or why |
|---|---|
| Read all again | 34 to 59 s for an incremental, with 27,000 backups |
| List the names in `manifests/` | Grows with age too, and misses damage |
| Only a scrub of 256 at a time | Bounded, but several backups would be called complete before it came by |
| Only the newest chain | Forgets the break once a full has mended it, and lists the lost period as restorable again |
| **The newest chain always, and a scrub for the rest, whose findings go into the log** | Chosen |

**Fix.** Every view of a collection checks the newest chain of each line, and then the way round any bad link. A deletion checks the chains that it relies on.
Each survey of a schedule takes one step of `ManifestScrub`. The log holds only suspects, which every reader checks for itself, so a manifest that is put back counts at once.

**Tests.** `OldManifestTest`, and `ScheduleTest.aLostManifestEarlyInALongChainBringsAFullAndStaysReported`.

**Cost.** It grows with the newest chain, as a restore's does, and not with the collection. Someone who never takes a second full pays a read for each incremental so far.
While there is a suspect, each survey also reads the whole checkpoint.

**Left.** Without a schedule nothing scrubs, so `backup list` may show an old period that only `backup verify` finds broken. The same holds for damaged data files. What it finds [is now noted](old-damaged-manifest-stays-listed-as-restorable.md).
