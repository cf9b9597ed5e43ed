# The outside cases of plain use, members and stalls, for 0.7.0

The outside cases are scripts that reproduce earlier bugs on real processes. These 83 ran once on 863e8d51, on 32 cores with a load of about 100 to 300.
Of them, 73 passed, none failed, and ten ended as not tested. None of the ten showed a bug. All runs on this page are of that commit, unless they name another.

## Cases that no longer reach their triggers

Each was edited so that it does, and run once. Its tests keep the promise in this project.

| Case | Result | Why | The edit, and its result | Replacing tests |
|---|---|---|---|---|
| `client-leaves-a-healthy-cluster-for-a-drill` | Not tested, as on 0.6.0 | `init` refuses a drill at an address in the healthy nodes' `--join` list | Retire the fourth node, and put it first in the clients' list alone. Passed | In `DisasterTest`: `clientsKeepTheirWritesThroughADrillAtOneOfTheirAddresses` and `norDoesItWhileTheNodesOfItsClusterRestartInTurn` |
| `scan-ends-early-after-following-a-restore` | Not tested | A client now follows only a declared successor | Run `declare-successor` after the restore. Passed: the second page got `TOOOLD` | `DisasterTest.aClientThatHasFollowedRefusesTheTimestampsOfItsFormerCluster` |
| `listener-that-throws-keeps-a-client-from-following` | Not tested | Its first write, with a timeout of 3 s, failed on the busy machine. It also lacks `declare-successor` | The same. Passed | `DisasterTest.aListenersRequestsGoToTheRestoredClusterAndItsFailureIsReported`, and `StillframeClientTest.requestsChainedInARestoreListenerGoToTheRestoredCluster`, whose listener blocks |
| `damage-runbook-stops-rebuilt-ranges` | Not tested, as on 0.6.0 | It waits for a node to exit at a bad block of history, which none does now. It also puts back the first node's data, and the manual now says the last one's | Leave a `damaged` note in place of the bad block, and follow the manual. Passed: all 16 ranges served | `LatentDamageTest.readsThatMeetDamageOnTwoNodesCostNeitherItsOtherRanges`, and the new `DamageRunbookTest` |
| `each-lost-answer-doubles-the-stall-of-rounds` | Not tested, as on 0.6.0 | Rounds avoid a node that has stalled, so it cannot hit the same one twice | Use one node. Passed, with stalls of 21, 21 and 21 s | The new `UploadSpeedTest.lostAnswersDoNotAddUpWhileRoundsLeaveNoPause` |

`DamageRunbookTest` swaps simulated disks, so it does not rename folders. It fails if the first node's data is put back. Its first version did not: it waited 30 s
before the steps, in which the endangered ranges were rebuilt elsewhere.

The older tests of `UploadSpeed` missed a planted bug, by which every upload put off the fall of the time limit. The new one catches it.

## Cases that the busy machine cut short

Each passed when it was run once more, at a load of 130 to 230. They need no replacement.

| Case | Why the first run was not tested | Second run |
|---|---|---|
| `get-goes-back-behind-a-scan` | It made 35 reads in two minutes, and needs 50 | 0 of 1,516 were wrong |
| `watch-misses-a-key-set-and-deleted` | It had no errors, but under 20 writes of one kind in 20 s | 0 of 74 were wrong |
| `reused-key-array-reorders-writes` | Writes were refused in over 15 of its 20 bursts of 15 MB. It does not print the errors | Passed |
| `split-copies-receipts-until-no-node-starts` | Its `DEL` of 690,000 keys got an error, which it does not print | Passed, with a line added to print it |
| `half-closed-pipeline-is-cut-short` | 1,000 increments took 6 s. All of the next 5,000 were answered, but the last reply was 4,474. It does not print the others | Passed, with lines added to print them |

The last could have meant lost increments, so it also ran with all nodes frozen for 97% of the time. Counts fell short again. Every command was answered, thousands of them with
`UNAVAILABLE`, `OVERLOADED` or `UNKNOWN`. Each counter ended between its acknowledged increments, and those plus the unknown ones.

## The acceptance checks

`exact`, `retention` and `crashes` passed. `incident` wants a write p99 under 50 ms, and failed with 200 ms on the busy machine. It then got eight cores of its own, on the same machine:

| Write p99, ms | 0.6.0 | 0.7.0 |
|---|---|---|
| Alone | | 57 |
| Alternately | 28, 24, 156 | 98, 83, 84 |
| Alternately, with a copy that records when writes are slow | 127, 138 | 156, 25 |

The first two pairs looked like a regression, which the later ones did not bear out. In both releases, the writes of over 100 ms all came in the first 1.5 s of the traffic.

On a machine that ran nothing else, it passed in all of three alternating pairs. The p99 was 21.1, 22.3 and 23.6 ms on 814c31b8, against 20.9, 21.8 and 22.3 ms on 0.6.0.
The slowest split or lease command took 0.53 to 0.62 s, against 0.44 to 0.47 s.
