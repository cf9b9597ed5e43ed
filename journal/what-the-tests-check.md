# What the tests of 0.8.0 check

A promise counts only if something would notice its breach. This is the record, as of 0.8.0, of what each scenario and fault checks, and of
which test stands behind each [guarantee](../docs/guarantees.md). [Simulation](../docs/simulation.md) and [the fault test](../docs/fault-test.md) say how to run them.

## The simulator's scenarios

| Scenario | Runs | Checks |
|---|---|---|
| `cluster` (default) | 3 to 7 nodes and their clients, with splits, merges, moves, backups and restores | See below |
| `free` | The same, with any features together | The same, and each feature's own |
| `zones` | The same in two to four zones. A zone loses power or is cut off, and all nodes start one by one, one with a wrong wall clock | The same, and cluster time shows the time of day unless other clocks were wrong too. Afterwards nodes and zones go away briefly, and no range may lose a zone or a replica for it |
| `feed` | `cluster` seeds with two consumers of change feeds, which ask any node and lose some pages | The same, and each feed gives exactly the versions that the replicas applied: once, in order for each key, and none after its time was resolved. It catches up within two minutes, beyond what `export.rate` takes. `TOOOLD` comes only beyond the retention, or to a start that cannot be read either |
| `redis`, `large`, `upgrade`, `bank`, `expiry` | `cluster` seeds that always have Redis users, 4 MiB values, a rolling upgrade, a bank or keys that expire | The same as `cluster` |
| `failover` | `cluster` seeds with a bank, whose nodes also revoke their promises to peers that are well | The same as `cluster` |
| `switchover` | Two clusters that switch over and back, while the command, a node, a cluster or a link fails at some step | Each acknowledged write is there once and in order, and no refused one; no read is stale; the closed cluster answers no read or write of any time; without faults no request fails; the collection restores the live keys |
| `recovery` | The same nodes and faults, as a standby of a modelled source that leaves gaps and prunes; then with a prefix rolled back | Nobody reads a standby; it opens with exactly the state at the time that it reports; `--replace` shows the old keys or the new, and leaves the old if it is cancelled |
| `online` | The clients and faults of `cluster`, from the first moment of an online restore whose files are out of reach or gone for a while. It takes its backups over meanwhile | The same as `cluster`, as if every row had been there from the birth. The job completes and counts each row once, and every backup restores exactly |
| `rejoin` | Two clusters with faults of their own fail over to each other, each time beside a source that runs on. Rejoins are cut off, repeated and cancelled | The source stops within a minute, and not again once it has been opened. Closed, it answers nobody. It saves exactly the versions that its replicas applied after the fork, and is promoted with its successor's keys |
| `continuous` | The same nodes, clients and faults under continuous backup, with `--replace`, changes of key and nearly full disks. `backup delete` strikes between the cluster's calls to the collection | At each change of the manifests, every listed backup can be restored, exactly, and holds no half of a replacement. No plain file follows a key. Only a deletion leaves a gap |
| `borrow` | Up to six clusters with differing clocks, which die in turn and may rejoin. Each successor takes the collection over at the lowest `export.rate`, and then meets deletions, pins, changes of key, outages and power cuts. A copy and one more standby follow | New writes are saved within 10 s. Every listed moment restores exactly, and the newest without naming a cluster. In the end a real full is there, and the former owners' backups are pruned, unless they have writes that were dropped |
| `collection` | Two clusters with short retentions and one collection: backups, schedules that are altered, take-overs, changes of key, pauses, cancels, deletions and merges, through outages, lost answers, power cuts, and workers that freeze or die | Every listed moment restores exactly. Only a deletion takes one that is within `--keep`. Every job ends, and a schedule leaves no gap. Nothing is pruned for an unproved merge. A key that is taken out of an incremental comes back, and no merge is proved without it |
| `deletion` | One collection and no cluster: overlapping backups and merges, some with a wrong bit in their data, are pruned, folded and deleted by name | No kept moment loses its last sound chain |
| `repair` | Two or more nodes are lost amid transactions, splits, merges and continuous backup, often while a survivor is cut off, or has been down across splits and moves. Two operators run `range repair` while other nodes crash. The lost nodes return, or have run apart all along | Each key has one owner. Every missing write is in the report, none is applied twice, and no read is answered as of one. None that the absent node had is missing. The chain of backups and a standby go on exactly |
| `mistimed` | As `repair`, but the survivors lose power well before the loss, and some boot with slow wall clocks. The operator's clock is right | As `repair`. A refusal for clocks comes only while some are wrong, and its step works |
| `untimed` | As `mistimed`, but every clock that is left has missed the outage | As `mistimed`. A window without an end covers no write from after the loss and the repair |
| `commands` | An operator changes a setting, a user, a schedule and a drain, and starts jobs. Just as each command is on its way, its node, the leader or all others are paused or killed, or connections break | A confirmed command took effect once, and a refused one never. One whose outcome is unknown took effect at most once, and not after the next confirmed one |
| `rights` | On 3 to 7 nodes, a named user loses its keys one by one, and is revoked. Each time some nodes are cut off, frozen, suspended or killed, and then any may restart | No node admits a withdrawn right once the command has succeeded. No other right gets `NOPERM`. Between the faults, every node serves the user again |
| `crowded` | One node that runs only in short bursts, and then all | The one holds no lease after 8 s, and `status` names it until it recovers. When all are slow, none is named. No increment fails or is missed |
| `outliers` | One of 3 to 6 nodes loses packets, sends late, keeps falling silent or is cut off from the client. It is healed, and then all nodes have the fault | Within seconds it holds no lease, and `status` names it alone. It gets leases back. When all are alike, next to none is named. No increment fails, repeats or is missed |
| `costs` | Three nodes whose small disks count real bytes. Bursts of `EXPIRE`s and `APPEND`s of large values, transactions of many keys with long anchors, and power cuts | No disk overflows. No node holds or saves more for transactions than its leaders may admit. In the end both kinds of write commit |
| `contention` | Up to 200 callers send transactions on the same few keys, beside two with keys of their own. In most seeds ranges split, merge and move, and a node is killed or frozen | No write gets an error. Each takes effect once, in the order of its timestamp, and no hold or decision stays. Without faults, other keys' writes take under a second |
| `pipelines` | The same faults, while a few Java clients each keep many transactions and guarded debits of the same keys in flight | The same, and each client's writes of a key are stamped in the order made. That order says which debits go through |
| `accounts` | The same faults, under guarded transfers between a few accounts that are often nearly empty | No error. The order of timestamps explains every sum and every declined debit, and keeps each client's order |
| `outage` | 7 to 12 nodes lose power. One stays off, or runs on beyond a partition with originals whose copies have started | Writes go on within 20 s, or 40 s if the outage is short or the wall clocks are wrong. None could be stamped below an earlier one |
| `time` | Clients of an idle cluster ask for the time through four power cuts, with far nodes, late nodes and slow wall clocks | No "now" is from before an outage that had ended, unless that is on probation. No write could be stamped below a time that was shown |
| `probation` | Keys expire while the cluster stops for seconds or hours, with or without reboots and NTP, and starts with clocks that are right or far ahead | By the true time, no key is gone early or shown late, to a get, a scan or a write. No recent history goes |
| `pauses` | A minority of machines are paused, for 1 ms to 4 s, without their clocks' counting it, and some then hear only a part of their peers. Transactions raise one count in four ranges, in some seeds during an upgrade | No get shows less than was acknowledged, no list lacks a user that an earlier one had, no written range is called quiet, and no transaction is cut. No write, and no "now", is stamped below a write that was answered before |
| `replay` | 1 to 7 nodes are all killed after splits and merges that no store has flushed, while users retry writes. They return at once, after 40 s, with slow clocks or with one old disk. Some ranges take up to 15 s to replay | The one order holds, and no write is applied twice. No more copies of a key vanish than faults destroyed, but for a minority where replicas can move. No operator helps |
| `addresses` | Nodes that return at new addresses behind lagging DNS, one by one and all at once; then a copy of a disk beside its original | A rolling restart paced by `/readyz` stalls no write for a second. An id votes once in a term, one process leads it, and no acknowledged write is missed |
| `raft` | One group on the real log, with lost, repeated and reordered messages | One leader a term; log matching; committed entries never change; timestamps rise; no election during a lease that was not revoked, and no confirmation after one; after healing, progress and then silence |
| `log` | One write-ahead log against a model | Recovery gives a prefix that holds all that was acknowledged; a damaged file is reported, or harmless |
| `ends` | One log whose power is cut at any step. Then its end, the copy of that, or both are flipped, wiped, garbled, cut off or taken back | A power cut is never taken for damage. A log that opens has all that was acknowledged. One bad block of its end is mended |
| `checkpoints` | The same, with checkpoints, and with damaged files between crashes | A log that opens past damage has every vote and every unreleased entry, also after later crashes |

A `cluster` seed has 20 seconds of faults: killed processes, power cuts that tear unsynced writes (on one node or all), fsyncs that fail as on Linux,
pauses and suspensions, stuck disks and threads, a store writer that lags, one-way and two-way partitions, broken and slow connections, far nodes, wall clocks that step, or jump by
hours, destination errors, and drains. One node also has bits flipped in its segments and replicas discarded, and is removed or gets an empty disk, an old
copy, or a snapshot in place, with or without a reboot. A quarter of the seeds reboot or roll back one node while another is absent.
Some seeds begin by killing a leaseholder amid multi-gets, when it alone has collected a delete.
Some seeds run a schedule that prunes, half of those continuously, and some leave room for only a few waiting requests. Then it heals, and checks:

- Every version on any replica comes from exactly one write that was not refused, and every acknowledged write made its
  versions.
- One order, which agrees with real time, explains every get, multi-get, scan, watch and write. That includes failed conditions,
  reads of absent keys, and reads sent straight to a cut-off replica. Users act on each other's answers at once.
- No write lands beneath a timestamp that was read. No key is seen under two leases at once, unless one has just been revoked. No leaseholder would stamp a
  time that another takes to be past.
- Each complete backup holds exactly the right versions, and the collection holds no others.
- A restore is exact or leaves nothing, and nobody reads half of one. Backups complete beside it, and hold none or all of it.
- No range is seen with fewer than three voters. Each ends with all its replicas, each holding its whole history.
- A schedule's backups are exact, and those within the time to keep can be restored.
- On the healed cluster, drains end, schedules go on, and a backup and a restore complete.
- In two seeds of five, one node applies some writes differently. Its replicas must be noticed and rebuilt, and no other may be said to differ.
  Once the faults are over, an operator ends each lasting dispute with `range trust`, for all other nodes at once.
- Some writes fail, each for a reason, and some return more than a receipt keeps. At the end every node flushes and restarts,
  and all replicas still hold their whole history.

The journal tells [what runs of 100,000 seeds have found](bugs-found-by-simulation.md).

## What some seeds add

| Share of `cluster` and `zones` seeds | Adds | Checks |
|---|---|---|
| 40% | Half the users pipeline Redis commands to the nodes' gateways, cut into random pieces. They include `MULTI` and `WATCH`. One more goes on with its transactions on new connections, as Lettuce does | The one order, and each connection's order on a key. `EXEC` answers nil only if its key was written. A command that got `UNAVAILABLE` wrote nothing |
| 40%, and half of `continuous` | A bank. Tellers send bursts of transfers between a few accounts, and transactions of all kinds on other users' keys | All of the above. Money adds up at every moment, no account passes its limit, and no hold or decision outlasts the healing |
| 40%, and half of `continuous` | Keys that expire within 3 s. Tenants read, watch and prolong each around its deadline, also in transactions | All of the above, with each expiry in the one order at its deadline |
| 4% | Up to five values of 4 MiB, one of them among the restored keys | All of the above |
| 20% | Every node begins by reporting the previous release, and restarts on this one at a random time. Some go back, also just as the upgrade is being finalized | No feature is on while a node runs the previous release, and all are in the end. Until then nothing new is used |

A node that reports the previous release still runs this one's code. So `server/src/test/resources/previous-release.txt` describes what
the real one can read: requests, calls, peer messages, log entries, metadata rows and the names of a collection's files. A seed
fails if anything else reaches such a node, or a collection. For example:

```
m2:7400 was sent something that the previous release cannot read, while a node runs that release: ... there is no field 18 in logged-write
```

Make the new thing wait for its `Feature`. Change the description only when a release is made.

## Features drawn together

A `free` seed is a `cluster` seed that draws each feature by itself: Redis users, the bank, expiry, feeds, an upgrade and those below. Its faults last
35 s, and come a third as often if it has one of these.

| Feature | Runs | Checks |
|---|---|---|
| Rollbacks, imports | `restore --replace`, and imports whose batches go to any node. They are paused and cancelled, with backups beside them | As for a restore: reads, feeds and backups have none of it or all |
| A schedule | It prunes. Half are continuous, and half merge their fulls | Each backup, and a moment inside it, restores exactly at the instant that it is listed |
| A standby | A second cluster with faults of its own follows that schedule, and is promoted amid the faults or after them. In the end the source may stop, rejoin and be promoted | It opens with exactly the source's state at the time that it reports. The rest is as in `rejoin` |
| Changes of key, full disks | The schedule encrypts, and its key changes up to three times. A disk is nearly full for some seconds | The schedule's and the standby's. No file is plain |
| A named user | It works as the others do, while a further right is given and taken away | It is never refused a right that it has, and never writes on a withdrawn one |
| A repair | After the faults, once all replicas agree, a majority is lost. Schedules, feeds, the standby and an unfinalized upgrade go on | Nothing is lost, so every other check holds |

It does not yet draw a repair that loses writes or meets a running job or client, a first key for a plain collection, `backup delete`, `backup copy`, kept tiers,
drills, zones or large values.

To add a feature, write an `Activity`, as `Rollbacks` is, and give it a constant in `Extra`.

## What the fault test runs

Redis clients on every node send puts, deletes, conditional writes, increments, group writes, transactions, pipelines,
multi-gets, scans and reads of the past, mostly to a few hot keys. Some increments must fail, some transactions return 18 KB, and
some watch a key that others set and delete. Writes across ranges use the same keys. Others are payments between 13 accounts, which
must not overdraw, and half of those also credit one fee account. Eight keys are leases, which expire within 4 s unless they are renewed. A Java client reads and writes the same keys without waiting
for answers, and `stillframe workload` loads other keys. Meanwhile ranges split, merge and move their leases, throttled
full and incremental backups run back to back, and GC follows a minute behind. One prefix is erased and slowly restored
again and again. Some of those restores are cancelled, and some paused for a whole backup. Callers of every role ask
for things that they may and may not do. Every third time, the prefix is spoilt and rolled back with `--replace`. At the end,
random moments are restored, every node is restarted, and the leaders and the followers must give the fingerprint of before.

With `--standby PORT`, one standby follows those incrementals for the whole run while its nodes are killed. With
`--continuous`, the cluster also keeps a continuous backup, and a second cluster is made from it again and again: as a
standby that is promoted, as one that is promoted `--at-once`, and by `init --restore` of a random moment. Its nodes are
killed, frozen, cut off and lose power meanwhile, also during a promotion. Each is declared the successor, and must
name the moment that it holds. A promoted one is then rolled back to random moments.

| Fault | Does |
|---|---|
| `kill`, `kill-coordinator`, `kill-all` | SIGKILL for a minority, the metadata leader, or every node |
| `freeze`, `restart` | SIGSTOP for a minority; SIGTERM for one node |
| `storm` | Freezes and kills that overlap |
| `overlap` | Two nodes are killed, frozen or restarted at once or, with `--isolate`, also cut off or given a power cut, a full disk or a failed one |
| `staggered-start` | Kills every node, and starts them as after a reboot, seconds apart |
| `reboot-then-kill` | Restarts a node as after a reboot, and kills another the moment that `status` says whole |
| `drain` | Drains a node, and takes it back |
| `lose-node` | Leaves a node dead until the cluster is whole without it, and then kills another |
| `lost-node`, `lost-node-command` | Cuts all power, loses one node for good, and tells the others by `--lost-node` or by `node lost` |
| `dead-then-reboot` | Leaves a node dead, and cuts another's power eight seconds later. It must serve again with no operator |
| `empty-disk`, `copied-disk`, `rolled-back-disk` | Restarts a node on no data, or on older data in new files or in the same ones |
| `rolled-back-unseen` | Puts a node's volume back to a snapshot, while the only peer that saw it go further is down |
| `power-cut`, `power-cut-all` | Drops all that a minority, or every node, has not synced, just as a store or log file appears or goes |
| `truncation`, `truncation-all` | Fills the log, and cuts the power as it drops its oldest file |
| `upgrade`, `go-back`, `finalize` | Restarts one node on the other build, or with `--upgrade-by` stops or kills all; then finalizes. The Java clients stay on the old one |
| `damaged-log`, `damaged-table`, `torn-tail` | Flips a byte, or leaves half a write at the end of the log |
| `full-disk`, `failed-disk` | Fills a node's file system, or makes every write and fsync of a running node fail |
| `cut`, `cut-one-way`, `cut-one-link`, `cut-all` | Drops a minority's packets, one node's calls in one direction, one link, or most links |
| `lossy-node`, `late-node`, `flapping-node`, `unreachable-node` | For 15 s, one node loses 5% of its packets, sends 100 ms late, is cut off for 0.5 s in every 2.5, or is cut off from the clients. It must then lead nothing but what an operator has moved to the late one, and `status` must name it. They need a C compiler |
| `cut-zone` | Drops a whole zone's packets. It needs `--zones` |
| `clock-jump`, `clock-jump-restart`, `clock-jump-all` | Moves a node's wall clock by five hours, also across a restart, or every node's. They need libfaketime, and run only if named |
| `long-outage` | Kills every node after splits and merges, for 40 s, and again as they start. Each node must replay the last merge from its own disk. It needs `--retention 180`. It runs only if named, as do the next two |
| `remove` | Drains and removes a node. It must stop by itself, and no other may |
| `paused-command` | Freezes a node just as `config set` reaches it, until a later one has succeeded. The later value must stay. Not with `--tls` |
| `overload` | For 15 s, six Java clients and 48 Redis connections keep about 700 MiB of writes unanswered |
| `export-queue` | Nearly stops exports for 20 s with every range queued, and splits those ranges. See `--background-ranges` |
| `slow-destination`, `hung-destination`, `vanishing-destination` | For 22 s or more, a backup's S3 store takes 8 KiB a second, or stops answering and then drops connections, or its folder is replaced by an empty one. The backup must end and be exact, and no request is excused. The first two need `tools/install-test-tools` |
| `full-speed`, `calm` | 20 s without a fault, with backups at the default rate or at the run's own |

`python3 -m faults.days` is a run of another kind. It leaves a schedule to S3 alone for three compressed days, through crashes and an
outage, and then restores ten random moments. With `--merge` the fulls are merged by a worker that is killed during
each. `--continuous` adds rounds, and `--every-backup` also restores the moment of every backup that is listed at the end.
`--all-options` adds tiers, a pin, a second copy with an outage of its own, drills and a key command, and takes four days. It then restores every listed moment from both places.

Give a run with `--merge` eight idle cores, since its first merge must be proved and the exported full pruned by the third evening, and 3 GB in `TMPDIR`. With `--continuous` too
it does not pass every time, and `--all-options` has yet to pass. [The journal](merged-fulls.md#where-the-time-goes) has the runs.

`python3 -m faults.majorities` destroys two nodes at a time under traffic and continuous backup, runs `range repair`, and starts
the lost nodes again on their old disks. In some rounds a survivor is behind the backup, or the repair is interrupted. Every missing write must lie
inside the report, the lost nodes must stop by themselves, and the backups must equal the cluster without a gap or a new full.

`python3 -m faults.repairs` repairs ranges from each of the four sources, beside transactions, imports, change feeds and continuous backup. Neither the
cluster, a feed's copy nor a backup may lack more than the reports say, or keep a lost write. It then plants five errors in its record, which must all be caught.

`python3 -m faults.feeds DIR` records change feeds, imports, reverse scans, fulls merged by hand and named users, while nodes are killed and frozen.
If the record is sound, it plants errors in it, which must all be caught.

`python3 -m faults.switchovers` switches two clusters over and back, and kills or freezes the command, a node or a cluster at a random step. No write may be lost,
doubled or out of order, whichever cluster it was sent to, and the collection must equal the last source. Then each source in turn dies, its standby borrows a full, and it rejoins, under the same
faults. A write that is gone must be in the file of `--dropped`. Ranges split throughout. Last, it plants eight errors in its record.

`python3 -m faults.online` uses a cluster from the first second of an online restore, with transfers, deletes, inserts and keys that expire, while nodes are killed and frozen, ranges split and
the backups are taken over. No key of the backup may be called absent, and the load may undo no write. It then plants six errors in its record.

`python3 -m faults.users` records named users on open Redis connections to five nodes. Their rights are narrowed, and then revoked beside a hung audit log, a frozen
metadata leader, two nodes that are cut off and restarted, or three that are cut off. Other rounds stop the metadata group and replace the CA. No request may be served beyond the rights that
can still be in force, and the audit logs must hold every change. It then plants nine errors in its record, which must all be caught. It needs root.

## How it judges

Every value and every increment is unique, so each version leads back to one request. An answer with a timestamp places
its write. The incrementals cover the whole run, so they settle whether and when each other write happened. The
checker replays those writes to get every key's history, and compares all reads, backups and restores with it. 
`faults/tests` shows, on doctored records, that each kind of violation is caught.

All requests must also fit one order that agrees with real time. Writes lie in the order of their timestamps, and each read
needs a place between them that is not before any request that had ended when it began. For example, a write of `a` is stamped 10
and is slow, and a write of `b` is stamped 20 and acknowledged. A get of `a` that begins after that must see the slow write.

If no incremental can start for longer than `--retention`, as on a starved machine, the next is refused and the run
fails. The checker then cannot place the writes since, and reports them as violations too.

## The promises and their checks

### Answers

| Promise | What the record must show |
|---|---|
| An acknowledged write survives a minority's loss, and a power cut on all nodes | It is in the history and in the backups. So is the load generator's last acknowledged put of each key |
| A write is applied at most once. A refused one writes nothing, and an unknown one happens once or never | Each version has one request, and no refused request has a version |
| One order explains all reads and writes | No request goes back behind what any client had seen, of any key, before it began. Absent keys, failed conditions and reads of the past count as seen |
| Conditions, increments, transactions and group writes are exact and atomic | Each agrees with the history just before its timestamp, and has one timestamp |
| A key expires at its deadline, neither early nor late | The history has a delete there, with which every read, condition, `WATCH` and full agrees. A restored cluster has the collection's fingerprint without the keys that have expired since |
| A write across ranges is whole or absent | The accounts' balances add up in every multi-get, scan, full backup, restore and standby that has them all |
| A failed increment writes nothing, `WATCH` means unchanged, and `SET ... GET` returns the old value | No other step of that write has a version. A transaction runs only if its key has not changed since the `WATCH`. It answers nil only if the key was written, or was absent and watched for longer than the retention. The reply equals the history |
| Pipelined commands, and a Java client's asynchronous writes, keep their order on a key | Their timestamps rise in the order sent |
| A multi-get or scan is one snapshot. A read of the past sees exactly that moment | Each equals the history. `TOOOLD` is accepted only beyond the retention |
| A write is stamped above all that its client has seen and every write that any client knew of, and "now" is after every write that was acknowledged or read | The timestamps say so |
| No answer depends on a wall clock | All of the above through clock jumps, with `SF.NOW` within a minute of the true time |
| Oversized keys, future reads and backups of lost history are refused | Each is refused with its reason, and leaves no version |
| Strangers are refused, and each role can do only its own part | Five kinds of caller try reads, writes and admin commands, on all three ports |

### Backups and restores

| Promise | What the record must show |
|---|---|
| A full or an incremental is exact, and never partial | Every dump equals the history, and every full has all of the load generator's keys. `verify` passes, and the cluster and its backups have one fingerprint |
| GC keeps what a job needs, and a job survives any fault or a pause | Every job completes. Only a backup that holds history past the retention on a full disk may fail |
| A job resumes from its checkpoints, and repeats at most about 10 s of work | `done_bytes` never falls. Bytes that nodes scanned and no job saved grow by at most 10 s of the rate in each fault, which is not judged with `--continuous` |
| A restore is exact, nobody reads half of it, and a cancelled one leaves what was there | Scans during and after it |
| Backups go on beside a restore of a prefix, and hold none or all of it | One completes while the restore is paused. Dumps and restores of such moments have no rows or all |
| A continuous backup has no gap, and any moment of it restores exactly | `backup list`, every few seconds, has no gap. A full may be ahead of the rounds, which must then reach it. Each restored moment equals the history, and half are from the last ten seconds |
| A standby serves nothing, and once promoted holds exactly the state at the time that it reports | It refuses every read and write until then. Its keys equal the history, its fingerprint equals the collection's, and its time is at least the newest that was listed before |
| A recovered cluster leaves the source's collection alone | Its schedule is paused, and its backup there is refused |
| No request, split or lease move waits on an export's queue | All that begin in the first half of `export-queue` end while exports still stand |
| A node runs at most `export.slots` exports, within 10% of `export.rate` | Its metrics, twice a second and over every five seconds. These are the node's own word; `AdmissionTest` counts from outside |

### Failures

| Promise | What the record must show |
|---|---|
| While a minority or a zone is dead, frozen, cut off or full, other nodes give no errors | None at their Redis clients, and none at any Java client |
| A dead node's replicas are rebuilt after `replication.dead-after`, with no operator | The cluster calls itself whole, no sooner than that, and then rides out another loss |
| A node on an empty, old or damaged disk does not answer from it, and rejoins as new | It gets a new id. No other node ever does, and no replica is found to differ |
| A torn log or a failed disk is recovered, a rebooted node rejoins beside a dead one, `node lost` ends a wait, and a drain ends | The cluster is whole again within two minutes |
| Overload is refused, in bounded memory, and ends with its cause | The only error is `OVERLOADED`, with none from a second after the flood, when the load is light again. No node restarts, or exceeds 1.25 heaps and 0.5 GiB |
| A rolling upgrade keeps data, backups and old clients working | Everything else, with `--upgrade-from`. By the end every node is upgraded, and `upgrade finalize` succeeds |

### Times

These are judged only with `--timed`, which CI never uses.

| Promise | What the record must show |
|---|---|
| While exports run, write p99 is under 50 ms | In every five seconds that meet no fault, for the load generator and for the Java client, after their first ten seconds |
| A continuous backup is at most 10 s behind | Every listing, except within 10 s of an outage or `export-queue` |
| A split takes at most 2 s, also with exports queued | Every `range split` that meets no fault, the command's start-up included |
| Writes resume within 2 s of a kill, freeze or cut | The longest write of the other nodes' Redis clients and of the Java client |
| A graceful restart stalls no write for over 100 ms | The same, until 15 s after the cluster is whole, since leases are still moving back |
| Overload is refused quickly, and service recovers at once | No refusal takes over 3 s, of which the Java client needs 2.5. From a second after the flood, no request takes over 1 s |

### What no record of this test shows

| Promise | Covered by |
|---|---|
| Schedules, pruning and encryption | `python3 -m faults.days`, `ScheduleTest`, `EncryptionTest` |
| Nothing is deleted before what replaces it has been read back, and no deletion strands a backup | `ReadBackTest`, `FoldedRoundsTest`, `DeletionRaceTest`, the simulator |
| No plain file follows a key, and a standby follows a change of key | `PlainAfterEncryptionTest`, `StandbyKeyTest` |
| What a backup holds of a prefix while `--replace` runs on it. The test checks only that such moments restore, with all other keys exact | `ReplaceTest`, the simulator |
| A destination that refuses credentials or lacks conditional writes | `DestinationTroubleTest`, `S3AnswersTest` |
| `--take-over`, `backup change-key`, `backup delete`, and a forgotten key | `OwnershipTest`, `IdentityTest`, `RestorableTest` |
| A job's `--rate` and `--deadline` | `PaceTest` |
| A Java client refuses another cluster at the same addresses | `DisasterTest` |
| A suspended machine, clocks that stay wrong for ten minutes, and a failed fsync whose data stays in the cache | `LeaseTest`, `WallClockTest`, `WalTest`, the simulator |
| Data that is larger than memory, and writes that wait for a cold key. The test's data all fits in the page cache | `ColdReadTest`, `ColdKeysTest` |
| Each memory budget, and renewed certificates | `MemoryBudgetTest`, `bench/memory-cap`, `TlsTest` |
| A gap in a chain, a foreign backup or a changed file is refused. The format is open | `CollectionRulesTest`, `DamageTest`, `OpenFormatTest` |
| A job fails after `history.max-hold`, and its protection ends with it | `ProtectionTest` |
| The adaptive throttle backs off, and never starves a backup | `AdmissionTest`, `bench/backup-under-load` |
| Large restores, restores of all keys, `restore.rate`, and puts over restored keys | `RestoreTest`, `BesideRestoreTest`, `ParcelTest`, the simulator |
| Ranges split, merge and balance by themselves, and nodes join and leave | `PlannerTest`, `LoadSplitterTest`, `MembershipTest` |
| A restore gives keys the ranges of their source | `RestoredRangesTest` |
| A slow node gives leases away, and a returning one gets them in steps | `LeaseRampTest`, `LeaseReturnTest` |
| A node whose disk cannot read a file is rebuilt | `FailedReadTest` |
| Replicas are compared, and damage that nobody reads is found | `ReplicaAuditTest`, `LatentDamageTest` |
| Reads and writes go on without the metadata group | `MetadataTest` |
| Only nodes send node messages, and a foreign or incompatible node is refused | `TlsTest`, `ServerConnectionTest` |
| Limits on sizes, connections and stalled peers | `GatewayTest`, `FrameDecoderTest`, `ParserFuzzTest`, `NettyEnvironmentTest` |
| Redis clients work, and replies match Valkey's | `RedisClientsTest`, `ValkeyTest` |
| The order of multi-gets, scans and group writes within a pipeline | `SequencerTest`, the simulator |
| Health checks, the console, and the command line's conventions | `EndpointsTest`, `ConsoleTest`, `CommandsTest`, `LauncherTest` |
| The log survives a torn block or a lost file name, which ext4 does not produce here | `SimulationTest` |
| Throughput, and the cost of TLS | The benchmarks |

## The tests of each guarantee

**Sim** is the simulator, and **faults** the fault test.

### Reads and writes

| Promise | Assumes | Tests |
|---|---|---|
| An acknowledged write survives the loss of any minority | Majority | Faults, sim |
| It also survives a power cut on all nodes | Majority, Fsync | Faults, sim, `WalTest` |
| One order, which agrees with real time, explains every get, multi-get, scan, `WATCH` and write, through Java and Redis. This is *strict serializability* | Ticks | Faults, sim, `OrderOfReadsTest`, `MarkingRaceTest`, `LeaseTest` |
| A read waits only for the writes of its keys that were in flight when its lease was confirmed, so no stream of writes starves it | A write commits within 4 s; otherwise reads of its keys fail. Now and then a read also waits for another key of its range with the same hash | `OrderOfReadsTest`, `OverdueWriteTest` |
| A write with a deadline never gets a later timestamp. After `EXPIRED` it was not applied, and never will be | | `DeadlineTest`, `PaymentTest` |
| A write, an increment or a conditional write is applied at most once, through retries, splits and merges | For Redis: No resending | Faults, sim, `RetryTest`, `ClientRetryTest` |
| After `UNAVAILABLE`, `OVERLOADED` or a failed condition, nothing was written. After `UNKNOWN`, the write has happened once or never will, and a read shows which | The client's process, or the Redis connection, has not ended meanwhile. If it has, the write can land for one more timeout. For Redis: Prompt Redis | Faults, sim, `ClientRetryTest`, `EndedWriteTest`, `OverdueWriteTest` |
| A write of any keys is atomic. Every read, backup, restored moment and standby holds all of it or none. Contention gives no error, and no export delays it | | Faults, sim, `TransactionTest` |
| A transaction's keys are free within 3 s of its coordinator's death | Majority | `TransactionTest` |
| No key vanishes before its deadline or comes back after it, on any replica. Reads, conditions, `WATCH` and backups agree on the moment | Ticks, Clocks at a start | Faults, sim, `ExpiryTest`, `OutageOnProbationTest` |
| No split divides a `{tag}` group | | `ReshapingTest` |
| Pipelined commands on one key take effect in order | | Faults, `SequencerTest`, `RetryTest` |
| A multi-get or scan sees one snapshot, with every write acknowledged before it began | Ticks | Faults, sim, `ClientReadTest` |
| A read as of a timestamp sees exactly that moment, for ever, or gets `TOOOLD` | | Faults, sim, `GarbageCollectionTest`, `CollectionTest` |
| A write's timestamp is above all that its connection or client has seen | | Faults, sim, `ClientRetryTest` |
| A write's timestamp is also above that of every write that any client had already seen, in an answer or a read. So no backup or restored moment holds an effect without its cause | Ticks | Faults, sim, `WriteOrderTest` |
| A jump of the wall clocks expires no key, and shifts no restore point that is given as a timestamp. Times of day are refused while it lasts | Some machine runs throughout. `clock.max-jump` is not raised | `WallClockTest`; faults shows that timestamps stay true |
| No outage or jump of the clocks drops history, ends a hold or prunes a backup | | Sim, `OutageAgesTest` |
| A time of day or an age in `--as-of` is right to about a second, or is refused | Most wall clocks are right | `WallClockTest`, `UnsettledTimeTest` |
| `SF.NOW` is at or after every acknowledged write. After an outage it waits for cluster time, or is refused. It lags while the outage is on probation | Ticks | Faults, sim, `TimeAfterOutageTest` |
| A write's timestamp is above every time that any client had got from `SF.NOW`, a scan or a feed, also across a power cut with slow wall clocks | Ticks | Sim, `TimeAfterOutageTest` |
| A timestamp in the future is refused, and moves no clock | | Faults, `SealTest`, `BackupTest` |

### Backups and restores

| Promise | Assumes | Tests |
|---|---|---|
| A full backup at T holds exactly the state at T, through splits, merges, moves and failures | Destination. Keys that are being restored at T are in the next backup | Faults, sim, `BackupTest`, `BackupFaultTest` |
| An incremental holds exactly the versions in its window | The same | The same |
| Without `--as-of`, T is at or after every write acknowledged before the command | Ticks | Faults, sim |
| A backup that is not whole is never listed or reported complete | Destination | `DestinationFailureTest`, `CollectionRulesTest`, `BackupFaultTest` |
| A job resumes from its checkpoints after the loss of a node, the coordinator or the whole cluster | Majority, Fsync | Faults, sim, `BackupFaultTest`, `RestoreTest` |
| GC keeps what a job needs. A T that is too old is refused, with the oldest that works | The job ends within `history.max-hold`, and within `history.retention` while a disk is nearly full. Otherwise it fails | `ProtectionTest`; sim and faults for the first half |
| No read, write, split or lease move waits for an export | | Faults, `IncidentTest`, `ArchitectureTest`, `AdmissionTest` |
| A slow, hung or unmounted destination holds up only its own jobs. They end with exact results once it is back | The hung jobs leave some memory free. On a heap under 2 GiB, a dozen hung backups of 4 MiB values can take all the memory for backups. Hung restores from two collections can take all the memory for restores | Faults, `DestinationTroubleTest`, `UnmountedShareTest`, `HungMemoryTest` |
| A job keeps to its `--rate`. It meets its `--deadline`, or `status` warns early | | `PaceTest` |
| A node reads at most `export.slots` pages for exports at once, within 10% of `export.rate`. Uploads take no slot | Values are much smaller than one second's worth of the rate. The rate counts rows, and not the block that a seek reads from each run. A second replica reads each page again; that uses its own node's slots, but goes at the first node's rate | Faults, `AdmissionTest` |
| A restore gives exactly the state at T, and nobody reads half of it | Destination | Faults, sim, `RestoreTest`, `FenceTest`, `ParcelTest` |
| A failed or cancelled restore leaves its span empty and usable or, with `--replace`, with the old values and versions | A cluster formed by `init --restore` stays closed until a restore succeeds | Faults, sim, `RestoreTest`, `ReplaceTest`, `FenceTest` |
| A switchover loses and doubles no write, and never leaves two clusters open | Nobody runs `reopen` beside it, or `job promote` before it has committed | Sim, `SwitchoverTest`, `bench/drill` |
| A standby serves nothing until it is promoted, and then exactly the source's state at the time that it reports | Destination | Faults, sim, `StandbyTest`, `SlowTargetTest`, `bench/drill` |
| A source stops serving keys within a minute of its successor's declaration, and stays closed | It reaches that collection, its metadata group has a majority, and its upgrade is final | Sim, `OwnStopTest` |
| `--rejoin` drops nothing until its file has the writes that the successor lacks. The cluster is then a standby like any other | Beyond `history.retention`, the file has each key's last write | Sim, `RejoinTest` |
| A cluster formed by `init --restore` without `--online` serves nothing until it holds the restore, and a Java client uses no other cluster than its own | | Sim, `DisasterTest`; faults for the first half |
| With `--online`, every answer is that of a complete restore, or `UNAVAILABLE`. The load undoes no write, and nothing erases one | The collection keeps the files until they are loaded | Sim, `OnlineRestoreTest`, `faults.online` |
| A gap in a chain, another cluster's backup, a wrong key or a changed file is refused | | `CollectionRulesTest`, `EncryptionTest`, `DamageTest` |
| A schedule with incrementals leaves no gap, and pruning keeps every restore point within `--keep` | Store returns | `python3 -m faults.days`, `ArchiveModelTest`, `ScheduleTest`, `ScheduleHoldTest`, `RestorePointsTest`, `KeyChangeTest` |
| A backup is deleted in favour of another only once all of that other has been read back | | `ReadBackTest`, `RestorableTest`, `SafeDeletionTest`, `FoldedRoundsTest` |
| A backup under Object Lock is neither deleted nor pruned | The S3 credentials may read locks | `BucketRulesTest`, `S3DestinationTest` |
| Every listed backup can be restored, whatever is deleted beside it | Destination | Sim, `DeletionRaceTest` |
| No plain file is added to an encrypted collection, and a plain collection is refused a key | | Sim, `PlainAfterEncryptionTest`, `OwnershipTest`, `KeyChangeTest` |
| Within 10 s of a take-over, a recovered cluster's new writes are in a continuous backup. Nothing deletes what its borrowed full needs | Destination | Sim, `BorrowedFullTest`, `bench/drill` |
| A collection has one owner and one key, under any name | Destination | `OwnershipTest`, `IdentityTest`; faults for the owner |
| With `--continuous`, every moment up to 10 s ago can be restored exactly | Majority, destination. While nothing is written, a failover can add a few seconds. Rounds wait for the first full, for a restore of all keys, for the rows of a large restore or import, and for the job that follows an outage of over five minutes | Faults, sim, `ContinuousTest` |

### Failures

| Promise | Assumes | Tests |
|---|---|---|
| While a minority is dead, frozen or cut off, clients of the other nodes get no errors | Majority, and that the other nodes can carry the load: a saturated cluster refuses requests. A write that returns over 16 KiB needs a `history.retention` of 30 s | Faults, `ClientRetryTest` |
| A dead node's replicas are rebuilt elsewhere, after `replication.dead-after` | Majority, and a spare node | Faults, sim, `MembershipTest` |
| A rebooted node rejoins beside a dead one where that can lose nothing. Otherwise `node lost` ends its wait | Majority | Faults, sim, `StoriesTest` |
| After a failed fsync a node acknowledges nothing more, and never builds on what its disk did not keep | | Sim, `WalTest`; faults for the first half |
| A node on an empty or old disk neither votes nor answers from it, and rejoins as new | Majority | Faults, sim, `OldDiskTest`, `JoinListTest`, `LeaseTest`, `MembershipTest` |
| A torn end of the log is recovered. Other damage is never served or backed up; the node's data is rebuilt | Majority, and a service manager to restart the node | Faults, sim, `WalTest`, `EveryFileTest`, `DamagedLogsTest`, `RocksFailureTest` |
| A replica that applies a write differently from the others serves nothing from about a second later, and is rebuilt. If no majority agrees, the range serves nothing | Majority | Sim, `RunningHashTest` |
| A value that changed on one replica after it was applied is found when a write reads it, or else in the background, and that replica is rebuilt. The warning names the backups that may have read it | Majority | `RunningHashTest`, `ReplicaAuditTest`, `FirstComparisonTest` |
| Two replicas agree on every page of a backup | The range has a second voter. If one other replica is damaged and the rest do not answer, the backup takes the last readable copy, and that copy's node logs it | `ReplicaAuditTest` |
| A bad block of history costs only the replicas with keys in it, whether a request, a compaction, a backup, a copy or the comparison finds it. Each is copied again once its range can spare it | Three replicas | `LatentDamageTest` |
| A node never fills its own disk. It starts on a full one, and recovers by itself | A file system with `fallocate`, and a service manager to restart a node that exits because something else filled its disk | `DiskSpaceTest`, `DiskRoomTest`, `BallastTest`; faults for the recovery |
| A node whose disk is full or stuck gives up its leases | Majority | `MembershipTest`, `LeaseTest`; faults shows that other nodes give no errors |
| Reads and writes go on while the metadata group is down | The client is no named user: those are refused after 15 s. Most members of the timeline can be reached. Otherwise writes slow down, and are refused after six minutes. With under half of the members, reads are then refused too, or at once after a restart | `MetadataTest`, `WriteOrderTest` |
| No read, feed or condition takes a timestamp of a former cluster or of lost nodes for its own, or shows a second state of a repair's window | Own timestamps | Sim, `ForkedHistoryTest`, `ReadsInRepairTest`, `WatchInRepairTest`, `FeedInRepairTest` |
| After `range repair`, every missing acknowledged write lies in a reported span and window, or belongs to a listed transaction or job. Other ranges serve throughout | | `python3 -m faults.majorities`, `faults.repairs`, sim, `RepairTest` |
| A lost node never answers for a repaired span, and never changes it | With `--destroyed`, lost nodes do not run again where they reach each other but no remaining node | Sim, `RepairTest` |
| The chain of backups and its standbys go on through a repair, exactly and without a new full | The repair reads the schedule's collection | `python3 -m faults.majorities`, sim, `RepairTest` |
| An operator's command takes effect at most once, and a late copy does nothing. One that may have taken effect never reports a plain failure | | Sim, `LateCommandsTest`, `RemoteTest` |
| Overload is refused, in bounded memory, and retries do not keep it going | Bursts wait for 2 s first, and a Redis refusal waits for the replies before it. On saturated nodes, writes can stay slow or be refused for about 5 s afterwards | Faults, `OverloadTest`, `BacklogTest`, `ServerConnectionTest`, `GatewayTest`, `ClientRetryTest`, `NettyEnvironmentTest` |
| With certificates, strangers are refused and each role can do only its own part | | Faults, `TlsTest`, `GatewayTlsTest`, `SecureConsoleTest` |
| Nodes take up renewed certificates without a restart | | `TlsTest` |
| A cluster of 0.7.1 upgrades one node at a time, under traffic. Until that is finalized, any node can go back, and 0.7.1 restores its backups. The data and backups of every release open whole | All other nodes are up | Faults with `--upgrade-from`, `faults.way_back`, `UpgradeTest`, `SavedClusterTest`, `SavedStoreTest`, `SavedCollectionTest`, `SavedRoundsTest`, `BaseMigrationTest` |

## Mistakes that other stores have made

Each has a test here.

| Mistake | Test |
|---|---|
| An empty page ends a backup early | `BackupTest.aLongRunOfDeletesDoesNotEndABackupEarly` |
| An error from the destination is swallowed | `BackupFaultTest.failingEachCallToTheDestinationInTurnNeverGivesAWrongBackup` |
| One key's history does not fit a page or a file | `BackupTest.oneKeysHistoryMaySpanManyPagesFilesAndNodes` |
| A resumed restore skips work | `RestoreTest.aRestoreResumesAfterEveryNodeLosesPowerAtEachCheckpoint` |
| A restart counts unread spans as done | `ExtentSetTest.workIsFinishedOnlyWhenEveryPieceIsInAnyOrder` |
| A checkpoint is saved before its files | `BackupFaultTest.aBackupKeepsItsCheckpointsWhenTheCoordinatorAndThenEveryNodeLosesPower` |
| A bulk load lands below a backup's timestamp | `BesideRestoreTest.theIncrementalAfterARestoreHoldsAllOfIt` |
| Skipping files by time changes what is read | `StoreModelTest.theStoreOnDiskAnswersLikeTheModel` |
| A write at exactly T is in neither backup | `BackupTest.aWriteAtExactlyTheTimestampIsInThatBackupAndNotInTheNext` |
| A replica that is being removed exports nothing, without an error | `SealTest.aRemovedReplicaRefusesToExportAndFreesItsKeys` |
| A backup holds a range and also its halves | `BackupTest.backupsStayExactWhileRangesSplitAndMergeAndAreWritten` |
| An incremental protects its end and not its start | `ProtectionTest.aSlowIncrementalProtectsItsStart` |
| A protection lapses before the job ends | `ProtectionTest.protectionLastsThroughAPauseAndThroughTheWaitForTheManifest` |
| GC runs between a read's check and its snapshot | `GarbageCollectionTest.aSnapshotPinnedBeforeACollectionKeepsItsHistoryAndALaterOneRefuses` |
| A copied replica keeps its old GC threshold | `CollectionTest.aReplicaBeingCopiedNeverServesHistoryThatItsSenderCollected` |
| GC erases live keys beyond a split | `CollectionTest.collectingDeletedKeysSparesWhatIsWrittenToTheRightHalfOfASplit` |
| A protection outlives its job | `ProtectionTest.aCancelledJobLetsGo`, `ScheduleTest.droppingAScheduleStopsItAndLetsGoOfItsHistory` |
| A queued export holds up a split, and the writes behind it | `IncidentTest.writesASplitAndALeaseMoveCompleteWhileEverySlotIsBlocked` |
| An upload holds up writes | `IncidentTest.writesASplitAndALeaseMoveCompleteWhileTheDestinationHangs` |
| GC holds up writes | `GarbageCollectionTest.aSpanClearedAndRefilledAtAnyStepOfAFoldHoldsOnlyTheRefill` shows that writes commit at any step of it. It does not time them |
| A lease moves to a replica that cannot serve | `LeaseTest.aLeaseIsNotMovedToAFollowerThatIsDown` |
| A throttle starves backups | `AdmissionTest.theAdaptiveThrottleNeverStarvesABackup` |
| A throttle counts bytes sent and not bytes read | `PagingTest.aLongRunOfDeletesGivesEmptyPagesThatAreChargedAndGoOn` |
| A merged range writes below what its right half exported | `SealTest.aMergedRangeWritesAboveWhatItsRightHalfExported` |
| A slow disk leads to two leaseholders | `LeaseTest.aLeaderWhoseDiskIsStuckLosesItsLease`, and sim |
| The applied index is saved without its data | `RocksFailureTest.aKilledProcessLeavesWholeBatchesAndOneCopyOfTheLibrary`, and sim, which compares replicas |
| A new file is lost because its directory was not synced | `SimulationTest.theLogKeepsWhatItAcknowledgedAndReportsDamage` |
| Partitions or skewed clocks lose writes | `SimulationTest.clustersKeepEveryPromiseThroughFaultsAndHealAfterThem`, and faults |
