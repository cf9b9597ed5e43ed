# The outside cases about backups, stops and deployments, on 0.7.0

Each outside case is a script that reproduces an earlier bug on real processes. These 82 ran once, on a machine of 32 cores
whose load reached 290. Then 70 passed, two failed, and ten did not reach their triggers. None showed a wrong answer or a loss.
**One still fails: `large-msets`.**

## Those that failed

| Case | Result | Why | Test |
|---|---|---|---|
| `large-msets` | FAILED, also in all four runs on cores of its own | No node exited, but an unrelated `SET` took over 2 s. 0.6.0 failed three of four runs on the same cores. [It stays open](bugs/large-msets-stall-small-writes.md) | None is as strict. `LargeRequestTest` covers the shared threads, but not the collector |
| `backup-without-cause` | FAILED. Run again unchanged, it passed: 0 of 1,996 payments out of order | The script stopped before its check, at a write that got `UNKNOWN` after 20 s and a change of leader. The busy machine is the likely cause, but **that is not proven**, since the script deletes the nodes' logs. All traffic between nodes passes one Python thread. A copy that times that thread saw it stand still for up to 3.2 s, and passed all of three runs, two of them on two cores | The case stays |

## Those that did not reach their triggers

Nine give a plain collection its first key, which is now refused on purpose. `PlainAfterEncryptionTest` and
`KeyChangeTest.aPlainCollectionIsRefusedAKeyAndItsScheduleGoesOn` check the refusal. But 0.6.0 may have left such a collection.
So an adapted copy of each ran on 0.6.0 up to and including `backup change-key`, killed the node, and went on with 0.7.0.
Each copy ran once.

| Case | Result | Why, and further edits | Replacing test |
|---|---|---|---|
| `first-key-cuts-a-paused-schedules-hold-short` | NOT TESTED; the copy passes | First key | `KeyChangeTest.aPauseAndAFullByHandAfterTheFirstKeyLeaveNoGap` |
| `full-by-hand-after-first-key-leaves-a-gap` | The same | First key | The same |
| `first-key-during-an-incremental-leaves-a-gap` | The same | First key | `KeyChangeTest.theFirstKeyFailsARunningIncrementalAndKeepsItsHistory` |
| `encrypted-rounds-follow-a-plain-chain` | The same | First key. The copy makes one try, not ten, and its race falls on 0.6.0, so it proves little | `KeyChangeTest.theScheduleFindsTheNewKeyByItself` and `aScheduleMendsACollectionWhoseEncryptedIncrementalsFollowAPlainChain` |
| `encrypted-full-as-of-a-plain-moment-destroys-restore-points` | The same | First key | `PlainAndEncryptedTest.anEncryptedFullOfAPlainMomentIsNoBaseForPlainIncrementals` |
| `delete-removes-the-full-that-plain-incrementals-need` | The same | First key | `PlainAndEncryptedTest.thePlainFullStaysWhileAPlainIncrementalNeedsIt` |
| `keep-stops-when-encryption-starts` | The same | First key | New: `KeyChangeTest.plainFullsGoOnAgeingOutAfterTheFirstKey` |
| `first-key-leaves-a-rounds-plain-files-for-ever` | The same | First key. **The promise is weaker:** plain files that 0.6.0 left no longer go by themselves. So the copy follows the manual: `backup verify` must name the file, and `backup delete --without-manifest` remove it | `PlainAfterEncryptionTest`, that no such file can arise now. New, for old ones: `KeyChangeTest.thePlainFilesOfARoundThatTheFirstKeyCutShortAreNamedAndCanBeDeleted` |
| `plain-round-stays-in-an-encrypted-collection` | The same | The same. This run stopped even earlier, as its value came in no round. A job often saves a value first: 3 of 12 on 0.7.0, and 2 of 12 on 0.6.0. All were saved | The same |
| `restore-fails-when-its-source-changes-key` | NOT TESTED, as on 0.6.0; the copy passes | It waits for rounds to go that the restore's hold keeps. The copy runs on 0.7.0 alone, waits for three more incrementals, and demands that the rounds go after the restore | New: `KeyChangeTest.aRestoreOfRoundsOutlastsItsSourcesChangeOfKeyAndThenLetsThemGo` |

The three new tests failed in a run with three planted bugs: reading a plain full back with the key, leaving rounds out of the
unfinished backups, and folding held rounds.

## Those that passed, but knew the old layout

These were found by searching the scripts for names of a collection's files. The other passes were taken at their word.

| Case | Result | Why, and the edit | Replacing test |
|---|---|---|---|
| `key-change-with-a-lost-answer-stops-the-schedule` | Passed without its trigger; the copy passes | It waits for an identity file whose number has changed, so no answer was lost. The copy loses the answer to the log's entry, and the command times out | `KeyChangeTest.theScheduleFindsTheNewKeyByItself` |
| `key-change-as-an-incremental-starts-breaks-the-chain` | Passed; so does the copy | For the same reason it held its read for 12 s, and not just until the key changed. The copy watches the log | The same |
| `s3-schedule-on-a-month-of-backups` | Passed without its trigger; the copy passes, in 1.3 s | It adds 749 manifests behind the log. The copy gives each a folder, runs `backup reindex`, and checks that there are 750 | New: `ScheduleTest.creatingOneOnAMonthOfBackupsDoesNotReadEveryManifest`. It failed when the command was made to read them all |

## Restores, checked beside these

The last changes to restores (`CargoBuffers`, `TailReader`) were tried on four real nodes, without TLS. Each of three encrypted chains had a
full and four incrementals, about 67,000 keys and 130 MiB, and values from empty to 4 MiB, both random and compressible. One was in a mock bucket.

There were 31 restores: of all keys, with `--into` and with `--replace`. Nearly all were cancelled or paused, or had one node
frozen or one or all killed. A few ended before their fault came. Eight ended as cancelled and changed nothing; the other 23 were
exact, key for key, against the script's own model. So were the final fingerprints.
