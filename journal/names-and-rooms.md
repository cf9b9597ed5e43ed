# Names and rooms

## The problem

`archive` had grown to 95 classes in one package and `backup.jobs` to 82, so package-private meant nothing there and no test could say
what may use what. Feeds, imports and repair lay under `backup`, though none is a backup. Sixty class names were used more than once,
and some, such as `Words` and `Hand`, told a newcomer nothing.

## What was chosen

The divisions follow the classes' references as they were. [The architecture](../docs/architecture.md#layers) lists them, and
`ArchitectureTest` holds their order.

- `backup.jobs` had no cycle across the new boundaries. It needed only moves.
- In `archive`, 45 classes formed one cycle through `Archive`. Much of it hung on a few static members and one record. Those went
  down unchanged, to `Mounts`, `LoanRules`, `Evidence`, `Scope` and `Handover`, which freed `inventory`, `verify` and `prune`.
- `feed`, `imports` and `repair` use backups' machinery, so they are a layer above it. The calls that backups share with them stayed
  below (`ChangeCalls`, `ReportRows`), and `BackupService`, which wires all four, went to `node`.

| Option | Why not |
|---|---|
| Move only what lay outside the cycle | It widens less, but leaves some 60 classes in `archive` |
| A package for merged fulls | They and `Archive` hold each other. Parting them is a change of design, not a move |
| `feed` below `backup` | It reads through the exports' queue, which would have had to move too |

The cost is that a few hundred declarations became public: those that the compiler showed to be used across a new boundary.
`ArchitectureTest` keeps the dangerous ones, such as `Inventory`, `Eraser` and `JobStore`, inside their families.

No call, member of a sealed interface or field in JSON was renamed, since those names are on the wire and on disk. The log
names `JobCoordinator` where it named `Coordinator`.

## Renamed classes

Older pages of the journal use the names on the left.

| Was | Is |
|---|---|
| `meta.leader.Words` | `meta.leader.LeaseholderReports` |
| `meta.time.Company` | `meta.time.IsolationCheck` |
| `backup.tasks.Hand` | `backup.tasks.TaskRunner` |
| `range.repair.Workshop` | `range.repair.RebuildTools` |
| `range.repair.BuildingSite` | `range.repair.RangeRebuild` |
| `access.Blinds` | `access.KeyRedactor` |
| `rpc.Errand` | `rpc.CallAttempts` |
| `backup.jobs.Closure` | `backup.jobs.state.SpanClosing` |
| `archive.CopyErrands` | `archive.copy.Delegations` |
| `audit.Inquest` | `audit.WholeRangeCheck` |
| `range.txn.Try` | `range.txn.PrepareRound` |
| `backup.restore.Feed` | `backup.restore.SpanWriter` |
| `archive.Importer` | `archive.inventory.LogFromManifests` |
| `archive.Heirs` | `archive.prune.ReplacingBackups` |
| `range.state.Heirs` | `range.state.RepairedStates` |
| `archive.format.Holds` | `archive.format.ReaderHolds` |
| `backup.restore.Stalls` | `backup.restore.HangWatch` |
| `range.copy.Stalls` | `range.copy.StalledReplicas` |
| `wal.Witnesses` | `wal.PeerPositions` |
| `backup.repair.Witnesses` | `repair.SurvivorClocks` |
| `archive.Merges` | `archive.MergedFulls` |
| `range.reshape.Merges` | `range.reshape.RangeMerges` |
| `archive.Judge` | `archive.inventory.ChainChooser` |
| `slow.Judge` | `slow.CauseFinder` |
| `archive.Snapshot` | `archive.inventory.CollectionState` |
| `archive.Route` | `archive.chain.ChainOutline` |
| `archive.CopyPlan` | `archive.copy.MissingBackups` |
| `archive.Checks` | `archive.BackupChecks` |
| `backup.jobs.Coordinator` | `backup.jobs.JobCoordinator` |
| `backup.jobs.Outcome` | `backup.jobs.state.JobOutcome` |
| `backup.jobs.Sighting` | `backup.jobs.state.KnownSaved` |
| `slow.Ledger` | `slow.SlowRecords` |
| `backup.restore.Courier` | `backup.restore.ParcelCourier` |
| `backup.repair.Elections` | `repair.ElectionWait` |
| `backup.switchover.Relay` | `backup.switchover.ChangeRelay` |
| `meta.leader.History` | `meta.leader.GcThresholdRaiser` |
| `meta.time.Coverage` | `meta.time.SpanTiling` |
| `storage.run.Pins` | `storage.run.PinCount` |
