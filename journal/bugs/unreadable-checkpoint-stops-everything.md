# A checkpoint that the store would not read stopped everything

**Found by** the tester of the collection's log, by reading, and then shown by a test. No release had it.

**How it showed.** With a checkpoint's two copies in an archive tier, no restore, listing or backup worked, and neither did `backup reindex`.
A part is up to 32 changes old, which is a month with daily backups, so a lifecycle rule can reach it while the newest chain is readable.

**Cause.** The manifests stood in only for a file that was missing or had the wrong content.

**Fix.** A part that the store refuses counts as damaged. `backup reindex` also does without one that fails in a way that may pass, such as
on bad sectors. A new log's checkpoint is read once before its entry is written, or a key that may read none would begin the log anew for ever.

**Also.** `backup reindex` took any key. With a wrong one it checked no signature, and wrote summaries without what the manifests keep sealed.
It now needs the collection's key, or an earlier one, with which a running backup may have to mend the log.

**Tests.** `CollectionRepairTest.aCheckpointInAnArchiveTierStopsNoRestoreAndNoBackup`, `aWriterThatMayReadNoCheckpointSaysSoAndLeavesTheLogAlone`,
`reindexReplacesACheckpointOnBadSectors` and `reindexRefusesAKeyThatIsNotTheCollections`.

**Left.** After a read error that may pass, other commands wait instead of reading every manifest.
