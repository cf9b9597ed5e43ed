# The last check of 0.8.0

Someone who wrote none of the code recorded clients under faults, and checked the record. **No run lost a write or gave a wrong answer.**
Two broke the promise of no errors, on starved cores.

[The repeats](#after-the-last-fixes) come last. The first pass ran on two commits: **A** is b8f4959d, and **B** is c0867a4a with this check's changes to the test.
All of it shared eight cores, mostly two runs or four cases at once, so the records judge no time.

## What the checker lacked

| Promise | Before | Now |
|---|---|---|
| After `UNKNOWN` a read shows the outcome; after a broken connection a write lands within 20 s | Such a write could land at any later time, and a unit test demanded that | It joins the one order from that moment. Lone deletes do not, since they look alike |
| A write is stamped above every time that any client had seen | Only its own connection's times | Every `SF.NOW` and scan |
| No write lands after its deadline | No client sent one | 2% of actions do |
| Two clusters are never open at once | Only writes were judged | Reads at both must show the newest acknowledged count |
| Any of these between distant zones | No delay | `--round-trip-ms` |
| Upgrades | Node by node, one way, finalized after the last fault | Also by stopping and killing, with `--go-back`; finalized under load, with faults after it |

Seven errors were planted in a real record, one at a time, and each was caught: a stale get, a refused write that stands, a write that lands after `UNKNOWN`,
a write below another client's `SF.NOW`, one after its deadline, and a row missing from a full and from a restore.

Two judges had fallen behind the product, and failed. `majorities` wanted one restorable period, but `backup list` now withholds a repair's windows; it now wants a whole chain, and no gap outside them.
`feeds` took the deadline in a scanned row for a difference; it now compares it, and the same record passes.

## The records

The first six rows had four nodes with TLS, 2 ms between zones or nodes, and a load generator beside the recorded clients. Together they met every kind of fault in the default run.

| Run | On | Recorded | Result |
|---|---|---|---|
| 27 kinds of fault, mostly alone on the cores | B | 504,226 requests, 232 backups, 79 restores | Passed |
| 11 other kinds, on about three cores | B | 269,916 requests | **Failed**, see below. Its time also ran out |
| A lossy, a late, a flapping and an unreachable node | B | 103,215 requests | Passed, for the first time. Nothing was changed for it |
| From 0.7.1 by killing: up, back, up, finalize | A | 117,275 requests, 4 faults | Passed |
| The same by stopping | B | 87,798 requests, 4 faults | Passed |
| The same node by node | B | 362,140 requests, 8 faults | Up and back, every check held. **Its time ran out** before the second upgrade, which counts as a failure |
| `way_back`: node by node up, back, up, finalize | A | 5,288 transfers | Passed |
| `switchovers`: 11, of which 8 with a fault; 2 failovers and rejoins | A | 53,315 writes, 2,137 reads | Passed. The failovers dropped 3,747 writes, and listed them all |
| `online`, with 6 faults | A | 1,268 requests | Passed |
| `repairs`, from all four sources | A | 156,045 writes | Passed. All 20,439 lost ones were reported |
| `majorities`, twice | A | 80,591 and 78,322 writes | The old judge failed; the second run passed the new one |
| `feeds`, with 6 faults | A | 23,569 writes | The old judge failed; the new one passes it |
| `users` | A | 33,217 requests | Passed |

**The failure.** All nodes lost power, and took two minutes to heal. For 26 s after that, also beside the next fault, the Java client refused 220 writes as `OVERLOADED`:
"transactions on its keys are being made faster than they end". One window of the load generator had errors too. The known issues have such refusals after an outage under load.
The cause was not traced, and the run was not repeated.

## The reproductions of earlier bugs

Of the 116 scripts for the bugs of 0.7.0 and 0.7.1, 105 passed on A.

| Scripts | Why not | Then |
|---|---|---|
| 3 | They take a collection from a live owner, which is now refused | Pass with `--force` |
| 1 | It pipes into `import`, which is now refused, and waits for ever for the pipe's writer | Passes with `--rows` |
| 3 | They run 0.6.0 beside this release, which is no longer supported | Retired |
| 1, of a write during a replay | Three power cuts missed its window: each write took about as long as the replay | Not tested |
| 2, of wide `MSET`s and of a merge worker | The cores were too busy | Both passed when run again on quieter cores |
| 1, of continuous backup after an import | **It fails, and passed on 0.7.1.** The backup lags by 30 s after 150 MB at an `export.rate` of 5 MiB | This is [the chosen cost](keys-open-before-their-backup.md) of opening the keys at once, and a known issue |

The acceptance checks of exact backups, retention and crashes passed on B. So did that of the incident, with a write p99 of 21 ms and a slowest split of 0.8 s.

## What the records do not cover

They cover the guarantees on reads, writes, transactions, expiry, backups, restores, failures, repairs, feeds, imports, users, switchovers, rejoins, borrowed fulls, online restores and upgrades, except:

- Every limit on times, including the 50 ms, the 10 s of continuous backup, and quick failover.
- Copies, tiers, pins, drills, pruning, key commands and revoked certificates. Neither `days` nor `--continuous` was run.
- Jumps of clocks, long outages, five replicas, and `node remove`.
- Commands that the recorder does not send, such as `APPEND`, `EXPIRE`, `MSETNX` and `SCAN`.
- Delay in the runs for one feature, which use loopback. In `online`, a read of a loaded key is checked only for presence; balances are checked at the end.
- Real disks. A power cut drops what a loop device had not synced.

## After the last fixes

The same records were made twice more, seven at once with four or five cores each. The second pass ran on 71b011f8. The third ran on a02d98eb, the last change of the product, with the test of a6d13097.

| Run | Second pass | Third pass |
|---|---|---|
| 39 kinds of fault, in three records | Passed; 869,253 requests | Passed; 836,392 requests |
| A lossy, a late, a flapping and an unreachable node | **Failed:** [the test was wrong](bugs/unreachable-node-outlived-its-only-witness.md) | **Failed,** and then passed; see below |
| From 0.7.1 node by node: up, back, up, finalize | Passed | Passed |
| The same by stopping, and by killing | Out of time in the lanes; passed in runs of their own | Passed |
| `way_back`, `switchovers`, `online`, `repairs`, `majorities`, `feeds`, `users` | Passed | Passed |

**The third pass's failure.** The Java client got 1,073 `OVERLOADED`, all for requests made in the 28 s before the first fault, and the load generator got errors too. By our mistake an upgrade of the second pass was still running on the same five cores,
and every node said that it was short of CPU. We ran it once more, unchanged, on five cores of its own, and it passed with 98,000 requests. Both runs found the data right.

The new client of `unreachable-node` starts within that fault's recorded span, so the faulty node's errors are excused for up to 25 s longer than before.

Between the passes `--continuous` passed on f1cef38b, with 139,168 requests and 8 faults, and so did [the many days with all options](merged-fulls.md#what-the-rounds-waited-for). The limits on times were not judged: `--timed` has not run on 0.8.0.
The reproductions of earlier bugs and the acceptance checks were not repeated.
