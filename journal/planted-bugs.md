# Planted bugs

Passing tests mean little unless they fail when a rule is broken. `bench/planted-bugs` applies each patch in
`bench/bugs/` to a scratch copy, and runs the tests that the patch names. It first checks that they pass without it, and
does not count a compile error as a catch. All 29 are caught in 0.3.0. A star marks a test that was written for this.

| Patch | The bug | Caught by |
|---|---|---|
| `acknowledge-before-fsync` | A follower acknowledges before its fsync | `SimulationTest`, Raft seeds |
| `node-does-not-wait-for-fsync` | A whole node does not wait for its fsync | `DurabilityTest`* |
| `log-skips-fsync` | The log never syncs | `SimulationTest`, log seeds |
| `commit-by-counting-copies` | An earlier term's entry is committed by counting | `SimulationTest`, Raft seeds |
| `export-unsealed` | A replica exports without a seal | `SealTest.aFollowerThatIsNotSealedRefusesToExport`, and two more |
| `resume-by-range-id` | A resumed job skips each range that has a checkpoint | `BackupFaultTest.aBackupKeepsItsCheckpointsWhenTheCoordinatorAndThenEveryNodeLosesPower`, and one more |
| `export-ends-with-its-range` | An export misses the right half of a split | `BackupTest.backupsStayExactWhileRangesSplitAndMergeAndAreWritten` |
| `empty-page-ends-export` | An empty page is taken for the end | `BackupTest.aLongRunOfDeletesDoesNotEndABackupEarly` |
| `export-holds-its-range` | A queued export holds up a split, and the writes behind it | `IncidentTest.writesASplitAndALeaseMoveCompleteWhileEverySlotIsBlocked` |
| `gc-ignores-protection` | GC passes a protection | `ProtectionTest.aFullThatOutlastsTheRetentionIsExactAndCanBeFollowed`, and three more |
| `incremental-protects-its-end` | An incremental does not protect its start | `ProtectionTest.aSlowIncrementalProtectsItsStart` |
| `merge-loses-timestamp-floor` | A merge is not stamped above the freeze | `SealTest.aMergedRangeWritesAboveItsRightHalfEvenIfItsLeadersClockIsBehind` \* |
| `merge-before-all-know-of-freeze` | A merge does not wait for every replica | `SealTest.aMergeIsGivenUpAndTheRangeThawedIfAReplicaMissesTheFreeze` |
| `frozen-range-seals` | A frozen range's later entries count as a seal | `SealTest.aFrozenReplicaThatMissedTheMergeIsNotSealedByALaterElection` \* |
| `lease-revived` | A lease comes back after a partition | `LeaseTest.aLeaseIsNotRevivedWhenAPartitionHeals` \* |
| `split-forgets-receipts` | A retry is applied again after a split | `RetryTest.aRetryIsNotAppliedAgainAfterASplitAMergeACopyOrARestart` |
| `merge-forgets-receipts` | A retry is applied again after a merge | `RetryTest.aWriteToTheRightHalfIsNotAppliedAgainAfterAMerge` \* |
| `read-from-removed-replica` | A read does not check its ownership again | `SealTest.aReadThatWaitedWhileItsReplicaLostItsKeysIsRedirected` \* |
| `old-disk-goes-unnoticed` | A node carries on with an old disk | `LeaseTest.aNodeOnAnOldDiskNoticesAndDoesNotVote` |
| `hollow-voter-abstains` | A [real bug](bugs-found-by-simulation.md), put back | `range.MembershipTest` \* |
| `pruning-orphans-incremental` | Another | `ScheduleTest.pruningSparesTheBackupThatASlowIncrementalFollows` \* |
| `merge-waits-for-dead-learner` | Another | `RacesTest.aMergeIntoARangeWithADeadLearnerDoesNotHoldUpRepair` \* |
| `parcel-passes-a-cancel` | A restore's parcel is applied after the restore was cancelled | `IngestTest` |
| `incremental-misses-early-rows` | The incremental after a restore holds only the rows loaded in its window | `BesideRestoreTest` |
| `restart-deletes-parcels` | A restart deletes parcels that the log still names | `ParcelTest` |
| `forgotten-range-gets-a-sure-vote` | A disk that may be old gives a sure vote in a range that it has no trace of | `LeaseTest` |
| `memo-is-not-kept` | The machine does not remember how far the log got | `OldDiskTest` |
| `reboot-trusts-the-disk` | A disk counts as current after a reboot | `OldDiskTest` |
| `write-skips-commit-wait` | A write is answered before cluster time has passed its stamp | `WriteOrderTest` |
| `read-skips-commit-wait` | A read shows such a write | `WriteOrderTest` |
| `timeline-ignores-silent-nodes` | A timeline is established while silent nodes may still write by the old one | `WriteOrderTest` |
| `wall-jump-is-believed` | Cluster time follows a jump of the wall clocks at once | `WallClockTest` |
| `restore-visible-early` | A restore becomes visible at the time of its fence, so reads of the past see it half loaded | `RestoreTest`, `SimulationTest` |

No export or checkpoint holds a range id, so "resuming by range id" cannot be planted to the letter. Two patches plant
its effects instead: a range that was begun counts as done, and work ends where its range now ends.

## Tests that looked sufficient and were not

In each case the older test ran with the bug planted, and passed.

- **The timestamp floor.** `aMergedRangeWritesAboveWhatItsRightHalfExported` passes without the floor. Every frame
  carries its sender's clock, so the left leader is past the freeze anyway. The new test strips clocks from frames.
- **The revived lease.** The test with a paused leader passes when leases ignore epochs. The new one lets heartbeats
  through before Raft messages, so the old leader gets promises before it hears of the new term.
- **A node that does not wait for its fsync** was caught by CI's 40 cluster seeds in 0.1.0, and survived them in 0.3.0.
  Every change reshuffles a seed's story. The new test stalls a majority's disks and expects no answer.
- **A merge's receipts.** The retry test wrote before the split, so the left half had the receipt too.
- **The two bugs that had survived 400 cluster seeds.** `MergeFailoverTest` catches neither. An older test catches the
  early merge. The frozen seal needs a merge that commits while two right-hand replicas live on and elect a leader; the
  new test holds one node's writer and drops the left range's messages to another.

## Repairs and transactions

Thirteen patches were written with these features, and first run later. Their tests caught nine: `repair-opens-within-the-retry-window`,
`repair-reports-no-window`, `hollow-voter-abstains`, `cut-off-nodes-read-for-ever`, `debits-share-too-much`, `decision-is-forgotten-early`,
`late-prepare-commits-again`, `live-try-is-called-aborted` and `get-passes-a-hold`. Four survived, and are caught now:

| Patch | Why it survived | Now |
|---|---|---|
| `repair-ignores-a-newer-backup` | The test retried an increment, and expected 1. With the bug the first was lost, so the retry gave 1 too | `RepairTest` reads the key before the retry |
| `repair-lets-a-late-round-in` | The test restored only the newest moment, whose chain goes around the late round | It looks for that round in the list |
| `repair-names-no-transaction` | Every simulated transaction has increments, and so is answered only after its other ranges have heard the outcome | A scripted case in `RepairTest` |
| `merge-forgets-holds` | None of the test's few `bank` seeds noticed it | Two scripted cases in `TransactionTest` |

We also tried to make `repair` seeds catch the third. With no increments in a quarter of the writes, none of 100 seeds did. With the lost
nodes also cut off for their last 100 ms in three seeds of ten, none of 200 did. Both changes (0a770eb0) were taken out again. So passing seeds say little about
an acknowledged transaction whose decision is lost.

`repair-reports-no-window` and `decision-is-forgotten-early` are still caught only by fixed seeds, whose stories shift with every change.

## What this does not show

Only the named tests were run for each bug, so others may catch it too. `--seeds` counts how many cluster seeds notice a
bug, but we had no cores to run it over all the patches. The counts in [bugs-found-by-simulation.md](bugs-found-by-simulation.md)
are from earlier plantings.
