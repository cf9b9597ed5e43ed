# The last check of 0.7.0

The checker was a model that wrote none of the product. It listed what the brief and the manual promise, recorded clients of real processes
under faults, and read the checkers to see which promises those records put to the test.

**No record has a wrong read, backup or restore, or a lost write that `range repair` did not report. But four of the six runs failed,** for two reasons that are
both open: [a Java client was refused](#a-java-client-was-refused), and [imports wrote some rows twice](#imports-wrote-some-rows-twice).

## The runs

The two commits have the same product code. Each node had a heap of 1 GiB, and the machine's load was 55 to 78 on 32 cores when we looked. Runs 1, 2 and 6 were pinned to
eight cores, which nodes and clients shared. The others ran on fourteen cores that other work also used.

| Run | Commit | `python3 -m` | Faults | Recorded | Result |
|---|---|---|---|---|---|
| 1 | 8252e2c2 | `faults local --isolate --tls --continuous --seconds 540` | `vanishing-destination`, `power-cut-all`, `cut-one-way`, `freeze`, `kill-all`, `full-disk`, `damaged-table`, `power-cut`, `truncation`, `lose-node`; 10 on the second cluster | 219,363 requests, beside 1.0 million of the load generator | **Failed:** 1,175 errors |
| 2 | a24ccdaf | `faults local --isolate --tls --nodes 6 --zones 3 --seconds 300` | `hung-destination`, `empty-disk`, `storm`, `reboot-then-kill`, `slow-destination` | 152,037, beside 0.6 million | **Failed:** 650 errors |
| 3 | 8252e2c2 | `faults.feeds DIR --seconds 60` | 3 kills and freezes | 3,813 writes, 2 imports | Passed. It was judged afterwards, since the judge was written while it ran |
| 4 | 8252e2c2 | `faults.feeds DIR --seconds 360` | 13: kills of one node, the coordinator or all, freezes, restarts and storms | 38,374 writes, 14 imports | **Failed:** 42 rows twice, and two imports that did not start |
| 5 | a24ccdaf | `faults.feeds DIR --seconds 240` | 10 of the same | 26,056 writes, 8 imports | **Failed:** 14 rows twice |
| 6 | a24ccdaf | `faults.majorities` | Two of five nodes destroyed, three times | 70,194 acknowledged writes | Passed |

`faults.feeds` was written for this check, since nothing in `faults/` used a feed, an import, a reverse scan or a named user.

## What failed

### A Java client was refused

"While a minority is faulty, the other nodes give no errors" broke in runs 1 and 2. All 1,825 errors were `OVERLOADED`, and went to the one Java client that starts
24 transactions a second on eight hot keys without waiting for answers. Redis clients and the load generator had no error that a fault did not excuse. Nothing refused was written.

| Run | When | Errors | Of those, with no node at fault | Its transactions that ended each second |
|---|---|--:|--:|--:|
| 1 | 10 s after `power-cut-all` had healed, as `cut-one-way` began | 131 | 0 | 18, then 27 |
| 1 | The 24 s after `kill-all` had healed, into `full-disk` | 775 | 218 | 14 to 17 |
| 1 | During `truncation`, which fills the logs | 269 | 0 | 19 to 22, then 32 |
| 2 | The client's first 17 s, in which `hung-destination` began | 456 | 456 | 8 to 12 |
| 2 | At the end of `empty-disk`, and for 8 s after | 194 | 106 | 19 to 21 |

A client's transactions on one key go one after another, so its rate is bound by their latency. In those periods the median Redis write mostly took 90 to 170 ms, against 40 to 60
otherwise, and a backlog grew. [`TransactionBacklog`](bugs/writes-behind-a-clients-transactions-time-out.md), new in dee84ef0, made 1,769 of the refusals. The other 56, in run 2, said that a node "cannot keep up".

The likely reason for the latency is a shortage of CPU. In run 2 the eight cores were 3% idle, and a simulation that was not pinned could use them too, at idle priority. Run 1 had up to seven nodes on them; its idle time was not measured.
The guarantee assumes that the nodes can carry the load, so these runs do not refute it. They do not show it either: there was no run on more cores, and none without dee84ef0.

The refusal may also be too eager. In the first row the backlog was already shrinking, and the longest write took 8.2 s of its 20 s. It stays, since without it such writes can end as `UNKNOWN` at their timeout.

### Imports wrote some rows twice

In runs 4 and 5, a feed had 4,042 and 4,014 versions for an import of 4,000 rows. One import had met a graceful restart, and the other a storm. That is 2 of the 18 that completed.

The feed was right. Each such row has two timestamps and one value, and the incrementals hold the very same versions. Scans and merged fulls had exactly the 4,000 rows.
`ImportTally` expects this after a lost answer, but the manual did not say it, and a consumer that counts versions would count wrongly. The manual says so now.
The judge was not loosened, so `faults.feeds` still fails whenever this happens.

### A mistake of the new recorder

In run 4, two imports began while every node was dead, and exited with "no node serves". The recorder called that a failure, going by the manual's "waits out failed nodes".
That sentence is about a job that has started, and now says so. From run 5 on, the judge accepts such a refusal if an outage covers it and none of its rows appears.
Run 5 met no such case, and nobody else has reviewed the change. No existing test, limit or workload was changed.

## The promises

Each figure counts checks. A dash means that the run did not put the promise to the test.

| Promise | Run 1 | Run 2 | Verdict |
|---|--:|--:|---|
| Every version comes from one write, which is applied at most once | 369,389 | 247,667 | Held |
| An acknowledged write is saved | 41,586 | 27,306 | Held |
| A write that was refused, or whose condition failed, wrote nothing | 9,712 | 4,118 | Held |
| A conditional write succeeds only if its condition holds | 16,678 | 11,607 | Held |
| An increment answers with the sum of all increments up to it | 49,911 | 32,802 | Held |
| A write of several keys has one timestamp for them all | 56,843 | 39,051 | Held |
| Reads and writes of a key are linearizable | 204,831 | 144,887 | Held |
| One order, which agrees with real time, explains the reads and writes of all keys | 98,144 | 73,934 | Held |
| Pipelined commands on a key take effect in order | 17,149 | 12,599 | Held |
| A multi-get or a scan sees one snapshot | 21,135 | 13,868 | Held |
| A read as of a timestamp sees exactly that moment | 3,344 | 2,306 | Held |
| A write's timestamp is above all that its connection has seen | 112,458 | 75,317 | Held |
| A write is stamped above every write that any client knew of, so no backup has an effect without its cause | 112,458 | 75,317 | Held |
| SF.NOW and a backup's timestamp are at or after every write that was acknowledged or read | 476 | 374 | Held |
| A full backup holds exactly the state at its timestamp | 28 | 42 | Held |
| An incremental backup holds exactly the changes in its window | 14 | 19 | Held |
| A restore brings back exactly the state at its timestamp, all at once | 17 | 15 | Held |
| A cancelled restore leaves its span as it was | 4 | 4 | Held |
| Balances add up, and none is overdrawn, in every read, backup, restore and standby | 1,431 | 1,017 | Held |
| While a minority is faulty, the other nodes give no errors | 192,493 | 136,056 | **Broken** 1,175 and 650 times |
| Jobs finish, nodes keep running, and the cluster heals | 1 | 1 | Held |
| A Java client's asynchronous writes of a key take effect in the order made | 41,396 | 26,658 | Held |
| A write whose increment fails writes nothing | 938 | 618 | Held |
| A transaction runs if, and only if, its watched key has not been written meanwhile | 5,771 | 4,364 | Held |
| A write that returns the old values returns exactly those | 2,169 | 1,494 | Held |
| Timestamps stay near the true time, whatever a minority's clocks say | 448 | 334 | Held |
| A bad request, or a backup of history that is gone, is refused with its reason | 18 | 11 | Held |
| Strangers are refused, and each role can do only its own part | 167 | 107 | Held |
| No backup gives back half of a restore | 14 | 12 | Held |
| A continuous backup has no gap, and any moment of it restores exactly | 183 | - | Held |
| A promoted standby holds exactly the state at the time that it reports, and no less than it could | 3 | - | Held |
| A standby, or a cluster formed from a backup, serves nothing before it is whole | 3 | - | Held |
| A recovered cluster has the schedule, paused, and cannot write to the source's collection | 4 | - | Held |
| A node runs at most export.slots exports | 2,019 | 750 | Held |
| A node scans at most 10% over export.rate | 2,452 | 1,854 | Held |
| A job keeps its checkpoints | 187 | 74 | Held |
| A fault costs a backup at most 10 s of work | - | 1 | Held |
| A dead node's replicas are rebuilt after dead-after, with no operator | 1 | - | Held |
| A node's memory is bounded | 3,471 | 3,208 | Held |

"Jobs finish" is one check of the whole run. One full of run 1 failed, saying that it had held history while a disk was nearly full, which the guarantees allow.

Expiry has no count of its own. The history has a delete at each deadline, with which reads, conditions and backups must agree. 10,189 and 7,279 requests named or returned
keys that expire, and none disagreed. In runs 3 to 5, a third of the steps after a write's first had a lifetime.

| Promise | Run 3 | Run 4 | Run 5 | Verdict |
|---|--:|--:|--:|---|
| A feed has all of an acknowledged write at its timestamp, and all or none of an unknown one | 3,813 | 38,374 | 26,056 | Held |
| Each version comes once, in order for its key, with each page asked of a random node, through splits and merges | 27,263 | 232,059 | 154,077 | Held |
| `resolved` never falls, and nothing at or below it comes later. With the first row, it cuts no transaction | 301 | 1,861 | 1,247 | Held |
| A second feed, and each incremental, has the same written versions | 5 | 16 | 11 | Held |
| A reverse scan equals the forward one, and both equal the history | 56 | 333 | 226 | Held |
| A scan or a merged full has all of an import or none, and never none after all | 84 | 846 | 448 | Held |
| A feed has each row of a complete import once, and none of a cancelled one | 2 | 14 | 8 | **Broken twice,** by repeated rows |
| A full merged by hand holds exactly the live versions, with their timestamps and deadlines | 4 | 15 | 10 | Held |
| A named user is served only within its rights, and a revoked one never, through restarts | 303 | 1,919 | 1,154 | Held |

Each of the 24 imports overlapped a fault or its healing. Eight had their command killed and run again, and six were cancelled.

In run 6, three repairs of 21 spans lost 460 acknowledged writes. Each lay in a reported window or a listed transaction, as promised. The lost nodes stopped by themselves, and the backups went on exactly.

### Planted errors

Eleven errors were planted in the record of run 3, one at a time, and the judge blamed the right promise for each. They are in `faults/feeds/plants.py`, and include a skipped version, a repeated page,
a `resolved` that runs ahead, a write with two timestamps, a part of an import and a reverse scan that skips a key.

## What no record covered

| Subject | Not covered |
|---|---|
| **The brief's times** | Write p99 under 50 ms, and splits within 2 s, beside exports. Also failover, restarts and the lag of rounds. No run had `--timed` |
| **The brief's incident** | That no request, split or lease move waits on the export queue. `export-queue` was not drawn, though up to 38 exports were queued on a node |
| Faults | Runs 1 and 2 had time for 15 kinds, drawn at random. Among those left out are `cut-zone`, two-way cuts, `overload`, copied and rolled-back disks, damaged logs, failed fsyncs, `lost-node` and `drain`. Nothing read the byte that `damaged-table` flipped. No clock jumped, and no node was upgraded |
| Scale | Over six nodes in a cluster, separate machines, and data larger than memory |
| Transactions | Java's `run`; `DEADLINE` and `EXPIRED`; keys that are free within 3 s of a coordinator's death |
| Expiry | Every command but `SET` and `SF.TXN` with `PX`; that space comes back |
| Change feeds | Java's call and the command; `TOOOLD`; feeds across a restore or a repair; their lag; what a slow consumer costs; partitions and power cuts |
| Import | JSON lines, refusals of bad files, `--detach`, and imports in a standby or a restored moment |
| Merged fulls | Schedules, workers, the proof, pruning, killed merges, and a restore from one. `faults.days` was not run |
| Range repair | The sources `backup` and `none`, repairs without `--destroyed`, and those beside a restore or an import |
| Reverse scans | Java's call and the command |
| Named users | Rights to write, revocation on an open connection or during a fault, and the audit log |

The fault test's page lists [what it never shows](what-the-tests-check.md#what-no-record-of-this-test-shows), with the tests that do.

## The outside cases

On a24ccdaf, 149 of 165 passed. Fourteen did not reach their triggers. `large-msets` failed, and so did the case of a throwing listener, which lacks `declare-successor`. Those for scale were not run again.

A model that wrote none of [the](release-cases-backups.md) [replacements](release-cases-nodes.md) found these weaker than their scripts:

| Case | What its project test lacks |
|---|---|
| The two with leftover plain files | They need a deletion by hand, and no contents are searched |
| The two with a change of key amid a backup | The command itself, and a lost answer |
| The throwing listener | A call of the blocking client inside it |
| Lost answers of rounds | A round's lag |
| The damage runbook | The renamed folders, and the marker |
| A month of backups | The store's latency |
| A restore whose source changes its key | `init --restore` |

It also found that `RunningHashTest` now waits for a replica's mark before it asserts that the replica does not serve, which is slightly looser.
