# Checking every promise from outside

The fault test judged answers and backups. It said nothing of export limits, times, overload, rebuilds or roles, which
had only unit tests. [Its page](../docs/fault-test.md) now lists each promise. These were the choices.

| Problem | Options | Chosen, and why |
|---|---|---|
| Times depend on the machine | Never judge them; always judge them; judge on request | `--timed`. On cores shared with builds one command took 15 s, so CI cannot judge them. Unjudged, they had been missed unnoticed |
| The log drops files only above 1 GiB, and an overload needs far more than backups can carry | A smaller log for tests; real writes; writes whose condition fails | The last. They pass through the log and leave no version, so the chain of incrementals keeps up, and the nodes run unchanged. It does not overload the store itself |
| Work redone is not reported | Time a job with and without a fault (reasoned: too noisy with jobs side by side); count bytes | Bytes that nodes scanned, less bytes that jobs checkpointed. Work in progress drains from that sum and lost work stays. A killed node's last half second is not seen |
| The order of asynchronous writes | Trust `stillframe workload`; a client of the test's own | One Java file that prints the same events as the Redis clients, on the same keys. So the two protocols are also checked against each other |
| One node's wall clock, on one machine | A time namespace (it moves only monotonic clocks); libfaketime | libfaketime, and only when asked for. Nodes' logs show the jump |
| Slots and rate | The destination's view; the node's metrics | Metrics. A slot ends before the upload begins, and scanned bytes never leave the node |

The limits were set from the manual before the first run. One has since been left stricter than the manual: a refusal
must come within 3 s, from when clients retried a refusal for 2 s. In 0.3.0 they let a burst wait for 5 s.

## Mistakes of the test

- A caller without a certificate was seen to write. The command had inherited `STILLFRAME_CERTS` from the script that
  started the recorder. The test now takes that variable out.
- A restart was judged only until the cluster was whole, but the longest stalls came just after, as leases moved back. It
  is now judged for 15 s more.
- Every split seemed to take 2 s. That was the command's start-up with TLS, which was a real miss: see
  [what the test found](bugs-found-by-fault-tests.md).
- The check that a finished restore has lifted its fence looked for `RESTORING`, which the Redis protocol gives as
  `UNAVAILABLE`. It could never fire, and a fence that stayed would have shown only after three minutes.

## Recoveries from a continuous backup

One standby that is promoted at the end tests one promotion, on a quiet source. `--continuous` makes a new second
cluster every minute or so instead, and breaks both. The source's incrementals give the history, so a recovered cluster
is compared with what clients did, and not only with the collection that it was made from. It found these.

| Found | Cause |
|---|---|
| **A promoted standby held four keys that the source had deleted** | A round's time is 100 ms in the past, and only unfinished restores held rounds back. So a round could end inside a `--replace` that had just finished. It then stopped short for all keys, and the next round made up for it with a state, which has no deletes. Restores through those two rounds were wrong too, until a fold replaced them. The test now also checks in each listing that no backup ends inside such a period. Fixed in 2cf9020. It takes an end within 100 ms of a round, so a passing run proves little; `ContinuousTest` moves a hundred ends across the period |
| Gaps of 21 s and 1 s in a continuous backup, after one node's disk was full for 15 s | The schedule let go of its history and started again with a full, and nothing filled the time since the last round. An incremental now does, once there is room |
| Cluster time stayed 1.5 s behind correct wall clocks, after all nodes had restarted on a busy machine | Its start value was stale. The test's limit is a minute, so only the printed median showed it |
| `node lost` exited with 0, and two nodes that were starting went on waiting | Either they were not reached or they dropped the word; the answer was not recorded. The command now retries, and fails if it misses a node |

Just after a restart of most nodes, `SF.NOW` was up to 20 s old. It was still after every acknowledged write.

**Two checks were looked at again for 0.5.0.** After the `node lost` failure, the test had begun to repeat the command until its answer
named no missed node. That would have hidden the same bug again, so it now trusts the first exit status 0.

Redone work is not judged with `--continuous`, because nodes count rounds' scans with those of jobs. We tried judging it all the same, on
three nodes with ten faults. Rounds scanned about 105 MB, twice their keys and values, so their sizes in the collection cannot be subtracted. A
freeze then seemed to cost 7.3 s of the 10 allowed, where runs without rounds show 0.1 s. A longer fault would fail a sound system. It needs a
counter for rounds alone; until then only runs without `--continuous` judge it.

## Runs for 0.4.0

All had `--isolate --tls` and four nodes unless stated. Until c7cef09 the machine had a load of 40 to 170 from other work.
On c7cef09 four runs shared it, each on its own cores, and the untimed ones had too few.

| Commit | Run | Faults | Requests | Verdict |
|---|---|---|---|---|
| 21bafa3 | All kinds of fault | 12 | 245,536 | Passed |
| 21bafa3 | `--continuous` | 0 | | A mistake in the new test code stopped it at once |
| 21bafa3 | `--continuous`, reboots and a failed disk | 8 | 101,472 | **Failed:** `node lost`, and the test looked for `RESTORING` |
| 3cfd613 | Upgrade from an aged 0.3.0 | 24 | 280,797 | **Failed** on the test's own error, with 0.3.0's `backup list`. Writes stalled for 11 s, as did another run's at the same moment, so probably on the machine's disk |
| 736d3c6 | Five replicas on six nodes, `--continuous` | 13 | 136,233 | **Failed:** the gap. Also, the test cut the power as its Java client started, and gave three nodes five replicas |
| 6ad9f3c | Upgrade from an aged 0.3.0, three faults after each node, `--continuous` | 31 | 267,444 | Passed |
| 6ad9f3c | `faults.days`, without TLS, four restores | 4 | 60,063 | Passed |
| 8d84d71 | Clock jumps, full disks, a slow destination, `--continuous` | 16 | 230,008 | **Failed:** the gap, not yet fixed, and 1.2 times an `export.rate` of 16 KiB |
| 8ccbfb5 | Five replicas on six nodes, power cuts, old disks, a full disk, `--continuous` | 13 | 176,702 | Passed |
| c7cef09 | `--timed` | 13 | 266,941 | **Failed** on six limits: write p99, splits with and without queued exports, a restart, refusals and `export.rate`. Every answer was right |
| c7cef09 | Upgrade from an aged 0.3.0 | 12 | 171,751 | Passed |
| c7cef09 | Destinations and lost nodes, `--continuous` | 7 | 240,325 | **Failed:** the deleted keys |
| c7cef09 | Old disks and clock jumps, on five cores | 9 | 182,329 | **Failed.** An outage of 87 s outlasted the retention, so the test lost its chain of incrementals and could place no later write. It reported thousands of wrong answers, none before that point, and one command found no node |
| e327dd9 | `--continuous`, truncation, a full disk, reboots | 11 | 176,464 | **Failed:** a gap of 0.8 s beside the full disk, filled about 25 s later. The manual allows that, and the check was left as it is |
| e327dd9 | Empty, old, damaged and failed disks | 8 | 92,432 | Passed |
| 2cf9020 | `--continuous` and `--standby`, kills, partitions, power cuts, full disks | 15 | 140,463 | **Failed**, only on a gap of 2.9 s beside a full disk, filled about 25 s later. Every answer, backup, restore and standby was right |

## The full disk, for 0.5.0

On bdc66858, where [rounds go on beside a full disk](continuous-backup.md#a-gap-that-the-fault-test-found), 200 s of
`--continuous --faults full-disk kill` had six full disks and four replacements. No listing had a gap, although the check
no longer excuses one for a replacement.

The run still printed **FAILED**, on a mistake of the check. A full with history had rightly failed 4 s before a disk was
freed, and the recorder saw that 0.04 s after. The check now also takes the time at which the job says that it ended. The
same record then passed; it was not run again.

## Times and zones, for 0.5.0

The timed runs had a 32-core machine to themselves. The others shared one with a load of 60 to 200.

| Commit | Run | Faults | Requests | Verdict |
|---|---|---|---|---|
| 979251c | `truncation-all`, three nodes | 2 | 50,358 | Passed |
| 979251c | `cut-zone`, six nodes | 4 | 53,993 | **Failed:** before the first cut, one command reached no node in 12 s, on a starved machine. Every answer was right. The longest write of a cut was 2.3 s |
| bdc66858 | `--timed`, six minutes | 12 | 295,540 | **Failed** on write p99 alone: five windows in a row, at up to 679 ms |
| 70439543 | `cut-zone`, six nodes | 8 | 68,328 | Passed. The longest write of a cut was 1.3 s |
| 70439543 | `--timed`, 170 s of `calm kill restart overload` | 6 | 138,052 | **Failed** on write p99 alone: 61 ms in one of the Java client's windows |

Of the six limits that 0.4.0 missed, two needed changes: [the Redis refusals](overload.md#the-redis-refusals) and [what
`export.rate` counts](export-throttle.md#bursts-at-a-very-low-rate). Nothing was changed for splits. Most of their time is the
command's start, and 0.4.0's run had shared its machine. That may explain its restart too, which we did not measure apart from
[the return of leases](lease-moves.md#leases-by-evidence).

The five windows came just after a flood, and all their slow requests lay beside one merge, at steps of 750 ms. That is how
long [a merge freezes its right range](merges.md#a-member-that-is-behind) before it gives up. We infer that a member was still
behind from the flood, which the new pace of catching up would have prolonged. Both were changed.

**The one window of 61 ms is not explained.** Some 40 requests took up to 122 ms at one moment, nine seconds after a killed node
was back. That is the likely window, but the record was not kept.

On separate machines each server now breaks its own node by a timetable. A controller with a shell on each would allow more
kinds of fault, but needs access that the test otherwise does not. The timetable has passed untimed on loopback, for seven turns.

## The last check of 0.5.0

All runs had `--isolate --tls` and four nodes unless stated. Only the timed one and the last had the machine to itself. The others ran
three or more at once, at a load of 60 to 280.

| Commit | Run | Faults | Requests | Verdict |
|---|---|---|---|---|
| abab33db | `--continuous` and `--standby`: kills, cuts, power cuts, a full disk | 8 | 123,927 | **Failed: a complete full lacked 1,916 keys.** The test also lost its chain |
| abab33db | `--continuous`: old and damaged disks, lost nodes | 6 | 123,585 | **Failed:** an incremental took 191 s, and the test waits 180. It had spent 130 s in an outage, during which nodes took up to 45 s to start. Every answer was right |
| abab33db | Drills, destinations, truncation | 7 | 233,889 | Passed |
| abab33db | `--continuous --faults full-disk drain kill`, twice, to reproduce the lost keys | 8 and 7 | 117,033 and 113,456 | Both passed, with the bug still there |
| 897a62b8 | `--continuous` and `--standby`: kills, cuts, power cuts, full disks | 16 | 172,777 | Passed |
| 897a62b8 | `--continuous`: empty, old, damaged and failed disks, a drain, `lose-node` | 10 | 186,996 | Passed |
| 897a62b8 | Destinations, truncation, reboots | 6 | 229,185 | Passed |
| 897a62b8 | `lost-node`, `truncation-all`, `lose-node` | 4 | 92,112 | Passed |
| 897a62b8 | Clock jumps and `cut-zone`, on three nodes | 7 | 66,352 | Passed |
| 897a62b8 | Upgrade from an aged 0.3.0 | 17 | 180,296 | Passed |
| 897a62b8 | Upgrade from an aged 0.4.0 | 18 | 185,816 | **Failed** on one window of the load generator's errors. Every answer was right |
| 897a62b8 | `--timed`, six minutes | 15 | 295,082 | **Failed** on one split of 2.001 s |
| e3be4a7a | `--continuous` and `--standby`: kills, cuts, power cuts, a full disk | 9 | 121,371 | Passed |
| e3be4a7a | `--continuous`: old disks, a torn log, `lose-node` | 5 | 135,581 | Passed |
| e3be4a7a | Truncation and reboots | 3 | | **Failed: three ranges stopped,** and the test lost its chain in an outage of over 60 s. It was ended before its verdict |
| e3be4a7a | `--continuous` and `--standby`, alone on the machine: 14 kinds, with a full disk and `dead-then-reboot` | 19 | 226,474 | Passed. That does not clear the run above |

Every kind of fault ran on 897a62b8. The first three runs on e3be4a7a shared the machine with the whole test suite. All four together
reached 28 of the 39 kinds.

### Figures

The machine had 32 cores of an AMD EPYC, and all nodes shared its one disk. The times are from six minutes of
[the timed command](../docs/fault-test.md#judging-times), under 2,000 background operations a second.

| Promise | Limit or run | Result |
|---|---|---|
| Answers, backups and restores are exact, and healthy nodes give no errors | The timed run: 15 faults and drills, 295,082 requests | Held |
| The same, with `--continuous` and `--standby`, through kills, partitions, power cuts and full disks | 16 faults, 13 more on the recovering clusters, 172,777 requests | Held |
| The same, with `--continuous`, on empty, old, damaged and failed disks | 10 faults, 13 more on the recovering clusters, 186,996 requests | Held |
| The same, through troubled destinations, lost nodes, and power cuts as logs are cut | 10 faults, 321,297 requests, in two runs | Held |
| Exact, and no errors, with `--continuous` on the last commit | 33 faults of processes, the network and disks, 483,426 requests, in three runs | Held |
| The same, through clock jumps and zone cuts, on three nodes | 7 faults, 66,352 requests | Held |
| The same, through an upgrade from 0.3.0 with `--aged` | 17 faults, 180,296 requests | Held |
| The same, from 0.4.0 | 18 faults, 185,816 requests | Exact. **Missed** on errors: the load generator had 1,318 in the five seconds after all nodes were back from a kill |
| A continuous backup has no gap | All 109 listings of the first two runs with `--continuous` | Held |
| A continuous backup's lag | 10 s | 6.2 s at worst, in 87 listings. Those runs were not timed |
| Write p99 while exports run | 50 ms | 40 ms at worst, in 64 windows; median 12 ms |
| Split | 2 s | **Missed** in 1 of 21, which took 2.001 s; median 0.9 s |
| Split with up to 697 exports queued on a node | 2 s | 1.4 s at worst, in 19 |
| Failover | 2 s | 1.2 s at worst, in 6 |
| Graceful restart | 100 ms | 83 ms at worst, in 2 |
| Refusal of overload | 3 s | 2.8 s at worst |
| A request after overload | 1 s | 60 ms at worst |
| `export.rate` | 1.1 times | 0.99 times at worst, in 2,343 windows |
| Work redone | 10 s | Under 0.1 s, in the 2 faults that could be judged |
| A node's memory, with a heap of 1 GiB | 1.75 GiB | 1.38 GiB at worst |

### A full that lacked the end of a range

**Seen.** `backup verify` found that a continuous backup's full disagreed with the rounds before it, and a promoted standby
disagreed with the collection. The full was the wrong one: a dump lacked 1,916 keys in a row, up to a range's end. One piece of its
catalog claimed that whole range, and held only the first 1,417 keys. So a page had reported the end too early.

**Wrong guesses.** A `--replace` beside the full disk, since both were new ground for rounds; then the new scan that bypasses the
merge; then a copy that had lost its last part. Reading found nothing in the last two, and two more runs did not reproduce it.

**Cause.** Found by reading, and then reproduced by `ErasureOrderTest`. A node that removed a replica told the writer to erase
its keys, and only in the next line withdrew its view. An export between the two saw a valid view and an empty span. 0.3.0 had
those lines in the right order, and 0.4.0 did not. The simulator runs each task whole, so no seed could show it. A load of 280,
which can stop a thread between any two lines, probably did. Fixed in 897a62b8.

**The test nearly missed it.** It compared each full only on the 1,200 keys that clients record, and the load generator's
20,000 only in the last. Since 5be7d679 it counts those in every full, and the runs on 897a62b8 had that check. It also no longer
excuses a refused moment during a `--replace`.

### Whole, by `status`, while replicas still waited

**0.5.0 was released with this,** and [0.6.0 fixed it](bugs/kill-long-after-a-reboot-stops-ranges.md). Node 2 of four lost power, and served again with all its peers up. Eight seconds later `status` counted no range as
under-replicated, so the test went on, and killed node 1. Three of 19 ranges then had no leader, and still had none four minutes
later, with the load gone. Node 2's replicas of them were waiting for node 1 to confirm that its disk was not old. Two of those ranges
had no replica on the node that the fault rebooted next, so the one kill was enough.

The manual gives that confirmation under a second when all voters are up. Here it had not come in ten, at a load of 250; we do not know why.
Either way `status` should have counted those replicas as missing, since operators go by it before they stop the next node.
Afterwards it showed "0 unavailable", though it did warn, and named `node lost 1` as the remedy. Up to the loss of the chain, no read, write or
backup was wrong, and each of the nine fulls had all of the load generator's keys.

### The other failures

- **The lost chain.** An incremental on the starved machine held history past the retention, and so rightly failed when the
  disk filled. The checker could place no later write, and reported thousands of wrong answers. Cut at the last
  incremental, the record has none. A full failed then too, after only 44 s, which the check does not excuse. It had begun
  during a long `--replace`, and so probably held the history from that one's start.
- **The upgrade from 0.4.0.** The load generator's 1,318 errors fell in a window that began 0.4 s after a `kill-all` was over, and 2.5 s
  after the nodes served again. That window's write p99 was 17 s, so the outage's backlog was still draining. Three nodes and the
  generator were still 0.4.0's. No recorded client had an error then. The generator reports only when requests end, so we cannot
  show that all of those had begun in the outage, which would excuse them. The check was left as it is.
- **The split** was the run's first, eight seconds after the clients' JVMs began to start on the six cores that its command
  shares. The other 20 took at most 1.4 s. The record does not tell the command's start from the cluster's work.

Other checks on 897a62b8, each run once on the idle machine, also missed. After a killed node came back under 40,000 operations a
second, one write took 299 ms, against a goal of 250. In a flood of 256 KiB writes, one request of a Java client had its connection reset and then got no
answer for 20 s. **That is not explained:** the logs were not kept, and a second flood did not show it.

No check looks at the replaced prefix itself at a moment inside a `--replace`. So we did by hand, for the eleven replacements of
the two continuous runs on 897a62b8: three moments inside each and one at its end, from the incrementals and from the rounds. All 88
restores gave all the old values or all the new ones, and never the old after the new.

### Thirty minutes on virtual machines

On 505c3a2f, six machines of 4 cores followed the timetable with TLS and `--timed`, for 24 turns and 1,626,589 requests. The run
**failed**, on five limits and on two reads that the checker called stale. Every other answer, backup and restore was exact.

| Promise | Limit | Result |
|---|---|---|
| Write p99 while exports run | 50 ms | **Missed** in 5 of 466 windows: median 18 ms, worst 68 ms |
| Split | 2 s | **Missed** in 1 of 170, and in 3 of 13 with exports queued: worst 2.5 s |
| Failover | 2 s | 1.2 s at worst, in 11 |
| Graceful restart | 100 ms | **Missed** in 3 of 5: worst 150 ms |
| Refusal of overload | 3 s | **Missed** in 4 of 88, all on Redis connections: worst 3.2 s |

A put and two deletes of one key were all unanswered for about a second. Meanwhile a multi-get found the key absent, beside newer
keys of other ranges. The checker looked first for a timestamp that fits all keys, and so took "absent" for the last delete. Two
later reads of the put then seemed to go back. But a multi-get across ranges promises one instant and not one timestamp, and it
may have come before the put. Since bbee054b the checker takes the earliest explanation.

That change was reviewed by someone who had not written it. It accepts each single read exactly as before, but binds later ones
less, in one case too little. Let a put and a delete of A be unanswered. During a slow multi-get, another client reads the put and then
writes B. If the multi-get has B and no A, it saw the delete, so a later read of the put is stale. The old order caught that and
bbee054b did not, because only acknowledged writes counted as having overwritten a key. Those that a read revealed now count too.

The explanation rests on that key's part of the record, read by hand, and on a test with the same shape that the old checker fails.
A second check of the whole record had not ended when its machine was given back, so **the corrected checker has not confirmed that run**.

## Runs for 0.6.0

These were at `ce75f3f`, with TLS, on a machine that ran other tests too. No times were judged.

| Run | Requests | Result |
|---|--:|---|
| The fault test, upgrading from 0.5.0 under kills, freezes, cuts, power cuts and overlaps | 169,832 | Passed |
| The third tester of the record's own load and checker: overlapping faults, changes of members, bad disks, bad blocks, and power cuts | 292,546 | Five runs passed. Each caught all 12 or 13 errors that were planted in its record |
| The same, with one faulty node at a time | 173,067 | **Failed,** with no wrong answer. 43 requests got errors that the checker does not allow beside a minority. Those that were read were Redis writes, refused by a node as it thawed from a freeze of 24 s. That is [the cost of a fix](bugs/closed-connections-write-lands-after-a-freeze.md), which stays |

The last check was at `101fc2c`, after the last change to the product, with TLS and on a shared machine. It used the fourth tester of the record's load and checker.
Each run caught all 29 to 33 errors that were planted in its record. No run lost a write, applied one twice, or gave a wrong backup or restore.

| Runs | Requests | Result |
|---|--:|---|
| Changes of members, one faulty node at a time, a short retention, power cuts, long freezes, and an upgrade from 0.5.0 | 513,590 | Six passed, but the checker lets [one open bug](bugs/two-multi-gets-disagree-on-the-order.md) pass, which it met 235 times. Two known bugs of 0.5.0 showed before the upgrade had ended |
| Overlapping faults, and bad disks | 86,660 | **Both failed:** in seven places, gets and multi-gets fit no one order. The four that were read are that same bug, in a form that the checker does not let pass |

A separate count took the Java client's 14,423 multi-gets in four of these records, and found each to be the state at its newest version. Before the fix, 40 of 7,233 were not.

## The one order, for 0.7.0

A tester, a model that had written none of [the one order](one-order.md), read its code and recorded clients. It found no wrong answer of 0.7.0.
The machine had a load of 60 to 165, and no times were judged.

### The fault test

| Commit | Run | Faults | Requests | Verdict |
|---|---|--:|--:|---|
| 345e5865 | `--isolate --tls`: four kinds of cut, power cuts, `overlap`, `storm` | 8 | 115,484 | Passed |
| fe6795c8 | Three nodes: kills, `staggered-start`, `reboot-then-kill` | 4 | 75,429 | Passed |
| fe6795c8 | `--isolate`: empty, old, damaged, full and failed disks | 8 | 181,407 | **Failed: the test lost its chain.** It was ended while it waited for the next incremental, and not run again |

In the third, an incremental began 50 s after the last one's time, beside a full disk. Ten seconds later it held history past the retention of 60 s, and failed as
the manual says. The checker could then place few writes, and reported tens of thousands of violations. Cut at the last incremental, the record has 34,476 requests
and one fault. Its only violations are four writes without a trace, which began within 40 ms of the cut. **So the other seven disk faults are unchecked.**

28 of the violations were of the order of timestamps, which should need no chain. All came from one increment of 14,453. The checker finds increments by the difference
between the versions that it has seen, and across the gap two of those happened to differ by that much. It so placed the write 0.1 s after its answer.

### A checker that uses no timestamps

Twelve groups of keys lie in up to twelve ranges. Every write raises its group's counter, which gives the order of that group's writes. Most also set a unique value or
delete it, and return the old one. Redis and Java clients send gets, multi-gets, read-only transactions, scans, pipelines, conditional writes and watches, and one
thread opens a new Java client for each multi-get. The checker looks for cycles among the writes' order, what reads saw and missed, each pipeline's order, and real time.
It caught 0.6.0, and four planted errors: a stale get, a deleted value that came back, a watch that missed a change, and two increments with one sum. It is not in this repository.

Ranges split, merged and moved their leases throughout. `history.retention` was 2 s, and 5 s in the upgrade. Slow links had 5 to 300 ms each way, to one node or two.

| Nodes | Java clients | Faults | Requests | Cycles |
|---|---|---|--:|--:|
| 0.6.0 | 0.6.0 | 11 freezes and kills | 44,202 | **41** |
| 0.6.0 | fe6795c8 | 14 freezes and slow links | 43,039 | **66** |
| 345e5865 | The same | 20 kills, restarts, and freezes of one node or two | 73,725 | 0 |
| fe6795c8 | The same | 33 slow links, freezes and kills | 140,011 | 0 |
| fe6795c8, four of them | The same | 22 cuts from the peers, freezes, kills of one node or all, and a slow link | 32,857 | 0 |
| fe6795c8 | 0.6.0 | 14 slow links, freezes and kills | 47,635 | 0 |
| From 0.6.0 to fe6795c8 | fe6795c8 | 3 upgrades, and 15 cuts, slow links and freezes | 35,881 | **5,** all while two nodes or more ran 0.6.0. None in the 30,652 requests after the upgrade |
| a18d2d1c | The same | 15 slow links, cuts, freezes and kills | 46,113 | 0 |

Apart from writes with an unknown outcome, 0.7.0 gave two kinds of error. Scans that a fault had held up for longer than the retention got `TOOOLD`. Five reads got `UNAVAILABLE`
after 20 s, each begun as all nodes were killed.

Two more checks, each run once:

- **Restores.** 24 runs of `restore --replace` over twelve ranges met slow links and freezes. Each of 39,964 answered `MGET`s showed the state before or after, and none went back.
- **Reads that wait.** With commits of 200 ms, one client sent 4,800 gets a second of a key that was always being written. None failed. Its gets of another key in that range
  took 1 ms in the median, and 273 ms at worst. The leader's peak memory went from 437 to 554 MB. A range that keeps its lease and cannot commit at all was not tried.

## Runs for 0.3.0

On commit 6d2ec5b, **no run found a wrong answer, a lost write, a wrong backup or an error from a healthy node**. Both
timed runs **failed**, on the limits in bold.

- **Virtual machines:** 29.5 minutes with TLS and S3. Six nodes of 4 cores in three zones held 1,800 ranges, under 20,000
  operations a second, a quarter of them puts. The record has 1,047,118 requests and 27 faults. Traffic went through
  tunnels on the nodes' own cores. When sampled, nodes were about 85% busy and the clients' machine 96%, which adds to every time.
- **One machine:** 5 minutes with TLS. Three nodes of 2 cores held 900 ranges, under 2,000 operations a second. The
  record has 147,657 requests.

| Promise | Limit | Virtual machines, worst | One machine, worst |
|---|---|---|---|
| Write p99 while exports run | 50 ms | **Over in 27 of 295 windows**; median 24 ms | 34 ms in 56 windows |
| Split | 2 s | **2.2 s**, 1 of 83 over | 1.1 s |
| Split with exports queued, at times over 1,000 a node | 2 s | **2.4 s**, 1 of 19 over | 1.1 s |
| Failover | 2 s | 1.2 s | 1.2 s |
| Graceful restart | 100 ms | 82 ms | **114 ms**, for the Java client's very first write |
| Refusal of overload | 3 s | **8.0 s** | **10.9 s** |
| A request after overload | 1 s | 84 ms | 56 ms |
| `export.rate` | 1.1 times | **1.7 times**, 7 of 13,438 over | **1.35 times**, 6 of 1,608 over |
| Work redone | 10 s | 6.9 s | 2.4 s |
| Rebuilding about 900 replicas, after `dead-after` | | 11 s | |

One of the slow windows had a p99 of 8.8 s. It began 2 s after the cluster was whole again from a power cut on all
nodes. The others were at most 294 ms. On the virtual machines, the rate was passed only while it was 16 KiB a second, by bursts
of up to 86 KB that the node then repaid. A disk held to 10 operations a second delayed a write by 4.2 s, which is not judged.

| Promise, on virtual machines | Checks, none of which failed |
|---|---|
| Acknowledged writes are saved; refused ones wrote nothing | 216,172; 5,160 |
| Each version comes from one write, applied once | 1,700,694 |
| Conditions; increments; atomic groups | 65,609; 198,557; 158,180 |
| Linearizable keys; pipelines in order; asynchronous writes in order | 991,996; 108,056; 130,649 |
| One snapshot; reads of the past | 72,109; 27,250 |
| Timestamps rise; "now" is after every write; it is near the true time | 541,257; 4,676; 4,547 |
| Exact fulls; incrementals; none or all of a restore | 57; 72; 39 |
| Reads during and after restores; after cancelled ones | 70; 7 |
| No errors from healthy nodes | 991,740 |
| Roles; bad requests | 887; 124 |
| No wait on the export queue; slots; checkpoints | 16,025; 2,931; 655 |
| Overload is refused as such; memory is bounded | 645; 18,756 |

The faults there were ten with power cuts (four on all nodes, two as logs dropped files), two zone cuts, three other
partitions, two pauses, three restarts, a clock jump, packet loss, a slow disk, a full disk, two floods of writes and a
destroyed machine.

These runs on one machine were not timed, and all passed. Those on b73c5ec include a later fix for nearly full disks.

| Commit | Seconds | Run, on four nodes with TLS unless stated | Faults | Requests |
|---|---|---|---|---|
| 6d2ec5b | 220 | An upgrade from 0.2.0, with power cuts and a cut | 7 | 95,019 |
| 6d2ec5b | 180 | An upgrade from 0.1.0, with kills, power cuts and cuts | 11 | 95,194 |
| 6d2ec5b | 330 | Faults of processes, the network and clocks, a drain and `lose-node` | 13 | 125,105 |
| 6d2ec5b | 200 | Five replicas on six nodes | 5 | 76,790 |
| b73c5ec | 420 | Old, empty and damaged disks, truncations and `lost-node` | 8 | 173,572 |
| b73c5ec | 200 | Full disks, a torn log and unseen rollbacks | 5 | 66,285 |
| b73c5ec | 180 | `python3 -m faults.days`, on three nodes without TLS | 4 | 62,036 |

The first and fifth were second starts. The first starts had landed on cores crowded with other work, where one lost its
chain of backups and the other could not fill its log in time. They were stopped and not judged.

## Rolling upgrades from 0.6.0, with the collection's log

`python3 -m faults local --upgrade-from ... --aged --continuous`, on four nodes. The machine's load was 60 to 115 on 32 cores. **Both runs failed, and neither was repeated.**

| Commit | Seconds | Requests | Result |
|---|--:|--:|---|
| df7915f8 | 120 | 91,316 | It ended with two nodes upgraded, so the one order was untested. No promise was broken |
| fc83420b | 420 | 223,386 | All four were upgraded, and the one order held 15,727 times. "A dead node's replicas are rebuilt" was reported broken |

In the second, `status` called the cluster whole about 3 s after `replication.dead-after`, and 2 s later the test killed a second node, the metadata leader. The checker wants
a sample of the metrics that shows the cluster whole, and got none: they showed 21 ranges short until the kill. The leader caches those figures for up to 15 s when they are slow
to compute. Clients had no error with two of four nodes dead, so the replicas had been rebuilt. That points to a race in the test, which should wait for the sample. It is not
proved, and the test is unchanged.

That guess was wrong: [the product kept stale figures](bugs/one-stall-freezes-the-metrics.md). Three more runs followed, on six to eight cores of a machine with a load of 60 to 130.

| Build | Options | Result |
|---|---|---|
| b425f5b8 | `--continuous --faults lose-node --seconds 200` | **Failed.** Only two nodes were upgraded. The rebuild held twice. The continuous backup was said to have a gap |
| With the fix | `--aged --continuous --seconds 660` | **Passed,** with 374,566 requests. The one order held 44,822 times. It drew no `lose-node`, and while versions were mixed it drew only faults of destinations |
| With the fix | `--aged --faults lose-node kill-coordinator --seconds 480` | **Failed,** and was stopped. On cores shared with other work, no incremental began for over two minutes, so the chain was lost. Only the rebuild was judged, and it held once |

The gap was the checker's error. A full was listed 13 s before the round that covers its moment, and `backup list` truly showed two periods until then. The checker now demands that the rounds
reach such a full. It also judges the lag by the rounds alone, which that full used to hide. The run that passed had the old checker.

## A bank

Transactions brought 13 accounts, whose balances are added up apart from the replay of writes. The probe that expected `CROSSGROUP` went.

| Run | Result |
|---|---|
| Transactions' first build, on four cores that were shared with much else | Failed: no incremental began within the retention. It was stopped before its verdict |
| The same build, on twelve quiet cores, 100 s | Passed, with 73,973 requests and 826 sums |
| 4db0956d, `--upgrade-from` 0.6.0 `--aged --continuous --seconds 480 --faults lose-node kill-coordinator` | Failed one promise: 0.6.0 answers `IFATLEAST` with a syntax error, which the checker counted. It now excuses that until the upgrade is over, and the same record passes: 271,069 requests, 2,388 sums and three rebuilds |

## Rolling upgrades with all of 0.7.0's features

`--upgrade-from` 0.6.0 `--aged --continuous --seconds 480 --faults lose-node kill-coordinator`, on eight cores of their own, so with three range loops a node. The
machine's other cores and its disk were busy.

| Build | Requests | Result |
|---|--:|---|
| f770d060 | 261,033 | **Failed.** [One transaction got `UNKNOWN`](bugs/refused-write-ends-unknown-during-an-upgrade.md) while versions were mixed. All else held |
| With that fix, and the first form of the client's [refusals behind transactions](overload.md#a-clients-own-transactions) | 258,783 | Passed. Beside a fault, no write on another node took over 1.6 s |

An [earlier run](several-loops.md#what-checks-it) with five times the background traffic had failed on two late backups. Its record is gone, and it was not
repeated. The test's own `export.rate` of 1 MiB a second is the likely cause, and not the product. At the usual traffic the nodes already used 51% of that rate in the
median, and all of it at times. Five times the traffic needs a higher `--export-rate`.

A cluster of three was also upgraded by hand, by the manual. That found [a fault with the old command line](bugs/old-command-line-cannot-list-jobs.md).

## How far 0.5.0 kept the times

| Limit | Kept | Missed |
|---|---|---|
| While exports run, write p99 is under 50 ms | With data that fits in memory, on cores of its own, at up to half of the peak load | At 80% of the peak (51 ms). With data ten times memory, on shared virtual machines ([43 to 313 ms](measurements.md#real-size-on-separate-machines-as-published-for-050)), and on 60 of them (217 ms). Under light load on such machines, in 1 window of 100 |
| While exports run, a split finishes within 2 s | On 60 nodes with over 460 exports queued on each (0.14 s) | On 1,020 nodes beside four backups (2.4 s). In 5 of the fault test's 223 splits (2.5 s at worst, with the command's start) |
| Writes resume within 2 s of a kill, freeze or cut | In the fault test (1.2 s), and for one of 60 loaded nodes (1.8 s) | When a zone of those 60 froze (0.7.0's figure) |
| A graceful restart stalls no write for over 100 ms | On one idle machine (83 ms) | On virtual machines, in 3 of 5 (150 ms) |
