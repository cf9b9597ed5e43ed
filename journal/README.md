# Journal

Each entry records one design decision: the problem, the options with their figures, the choice, and the wrong guesses.
An entry describes the code of its time. [The docs](../README.md#documentation) describe today's.

Start with [the order of an export's waits](export-order.md), which is the idea that the rest serves.
[`bugs/`](bugs/README.md) has one file for each bug found since 0.5.0: how it showed, its cause, its fix and what that cost.

## Exports and backups

| Entry | About |
|---|---|
| [The order of an export's waits](export-order.md) | Why an export waits for its turn before it holds anything |
| [Sharing a job out among nodes](backup-jobs.md) | Covering each version once while ranges move and nodes die |
| [The backup format](backup-format.md) | The files, their compression and their encryption |
| [What a full backup costs](backup-speed.md) | The CPU and the scanning that a full backup needs |
| [What a backup costs writes](backup-latency.md) | How a backup slowed writes, and what helped |
| [Throttling exports](export-throttle.md) | Fixed against adaptive rates, and followers against leaders |
| [Keeping 31 MB/s a node from start to end](export-floor.md) | Why backups fell short of their least rate |
| [One governor](governor.md) | One controller for all background work; deadlines |
| [Background work beside requests](background-work.md) | Making exports step aside for requests |
| [A cluster's first backup](first-backup.md) | Why the first backup to S3 was slow to start |
| [Continuous backup](continuous-backup.md) | Rounds of what changed, against shipping logs |
| [A collection's identity](collection-identity.md) | Owners and keys, and no plain file after a key |
| [Deleting safely](safe-deletion.md) | Reading 40 TB back before pruning, and deleting beside a publisher without locks |
| [Destinations that misbehave](destinations.md) | Unmounted shares, hung mounts and S3's errors |
| [Reading a backup of many small ranges](reading-backups.md) | Checking a collection of 100,000 ranges |
| [Proving a backup after its history has expired](lasting-proof.md) | Comparing fulls with chains, and recorded fingerprints |
| [One order for a collection's changes](collection-log.md) | A numbered log in place of markers and take-backs |
| [Choosing among many backups](long-chains.md) | An interval index for chains, periods and pruning |
| [Real buckets and shares](real-buckets.md) | Proxies, locks, narrow keys and stores that lack a call |
| [Merged fulls, and their proof](merged-fulls.md) | Fulls that the cluster does not read |
| [Reading beyond the end of a collection's log](beyond-the-log.md) | Backups that a collection's log does not list |
| [Ending a merge without deleting](ending-a-merge.md) | Whom a merge serves, and how it ends |
| [One judge of a collection](one-judge.md) | Standings, purposes, and why evidence is read late |
| [Tiers, pins and altering a schedule](tiers-and-pins.md) | Years of backups from one schedule |
| [A way back](idle-rounds.md) | From 700 requests a minute to 45 |
| [No silent failure](no-silent-failure.md) | Every alert, where its metric is 0 or absent |
| [Loaded keys open before they are backed up](keys-open-before-their-backup.md) | Which of three promises gives way after a large load |
| [Backup keys from a command](key-commands.md) | Naming a key by its id, so that no command travels |
| [A second copy of a collection](second-copy.md) | Whose a copy is, why it is read back, and in which order it is made |
| [One rule of retention](one-rule-of-retention.md) | What a schedule, its copy and `backup copy` keep |
| [One way to delete](one-way-to-delete.md) | Deletions beside pauses, new holds and copies |

## Restores and recovery

| Entry | About |
|---|---|
| [A restore that writes each copy once](restore-speed.md) | Sending finished files to the replicas |
| [Backups beside a restore](backups-beside-restores.md) | What a backup holds of a restore that is under way |
| [Recovering without corrupting](disaster-recovery.md) | Keeping clients out of an empty cluster |
| [A standby, and rolling a prefix back](standby.md) | Following a collection, promotion and `--replace` |
| [The borrowed full](borrowed-full.md) | Backups within seconds of a failover, one history across owners, and the watch for a live owner |
| [Switchover](switchover.md) | Moving to a standby with every write, and back |
| [Warming a standby up](warm-standby.md) | Scratch nodes in its own process, so that its code is compiled before it serves |
| [Serving during a restore](online-restore.md) | Rows stamped with the birth, pieces on demand, and why no failure ends the job |
| [Restoring a chain from a bucket](bucket-restores.md) | Faster lanes, what new nodes cost, and a miss |
| [A former source becomes a standby](rejoin.md) | Rejoining without a full copy |
| [A source stops for its successor](own-stop.md) | What stops a former source, and what must not |
| [The disaster drill on separate machines](disaster-drill.md) | Losing a whole cluster under load |
| [Bringing back only the spans that lost their majority](lost-majorities.md) | What a design had to settle |
| [Repairing ranges that lost their majority](range-repair.md) | New ranges from survivors and backups |
| [Importing a file](import.md) | Sorting in the command, and loading as a restore does |
| [The change feed](change-feed.md) | Cursors, and pages that are exports |
| [Reading a chain from a slow store](chain-reader.md) | Large requests, made early and side by side |
| [Using a backup without restoring it all](using-backups.md) | Single keys, and restores under another prefix |
| [One kind of break in history](breaks-in-history.md) | Which moments a feed, a read or a backup may use |
| [Branches of history, and tags in timestamps](ledger-of-history.md) | Telling another history's timestamps, and the one owner of breaks |
| [Remnants: keys outlive the replica that had them](remnants.md) | When a node may erase keys |
| [Drills](drills.md) | A real restore into throw-away nodes, compared and timed |
| [One rule of inheritance](inheritance.md) | Settings, schedules and users across a change of roles, and the end of a switchover |
| [One role](one-role.md) | Who says whether a cluster serves, and which history a client uses |
| [Joining the pieces of fences](pieces-of-fences.md) | What can be joined beside replicas of an earlier release |
| [Reconciling a refounded metadata group](reconciling-a-refounded-group.md) | What a repair of the metadata group must not forget |
| [A survivor that no incremental joins to the backups](survivor-beside-a-full.md) | Keeping a survivor across a gap in the backups |

## Replication and time

| Entry | About |
|---|---|
| [Our own Raft core, with leases on node heartbeats](raft-core.md) | Why no library; leases and epochs |
| [The layout of `range`](range-layout.md) | Packages by job, and no object that reaches everything |
| [The write-ahead log](write-ahead-log.md) | One log for all of a node's ranges |
| [A failed fsync](failed-fsync.md) | What Linux does with the pages, and how recovery copes |
| [Retries that apply once, at one store row a batch](at-most-once-writes.md) | Sessions and receipts |
| [Cluster time: order without wall clocks, a leader or the metadata group](cluster-clock.md) | Stamping writes in order without trusting wall clocks |
| [A merge is decided in the left range's log](merges.md) | Knowing that a merge has failed |
| [Moving a lease to a node that is behind](lease-moves.md) | Trying a successor before closing the range; leases by evidence, and the pace of catching up |
| [The stall of a graceful restart](graceful-restarts.md) | What a stopping or returning node held up |
| [Noticing a disk that was rolled back in place](old-disks.md) | Evidence that lies outside the disk |
| [Ending the needless waits after a reboot](reboots.md) | Rejoining safely while a peer is dead |
| [One machine stays off after a power cut](one-machine-stays-off.md) | Replacing cluster time without it |
| [Failures at peak](failures-at-peak.md) | A lost zone, a returning node and a restart of all, under load |
| [Comparing replicas](replica-audit.md) | Finding a replica that differs |
| [One gate for upgrades](one-gate.md) | Refusing old nodes, and one check for all that is new |
| [Formats of log entries and receipts](log-formats.md) | Tagged fields, apart from the wire |
| [A running hash of what replicas apply](running-hash.md) | Noticing a replica that differs within seconds |
| [Times of day that cluster time did not show](unsettled-time.md) | Refusing what cannot be known |
| [Nodes that move, and copies that run beside their originals](moving-nodes.md) | New addresses, readiness, and twin disks |
| [A restarted node counts the ranges that it has yet to replay](replay.md) | Ranges that have a log and no replica yet |
| [What the survivors of a loss cannot know](doubt-after-a-repair.md) | Clocks, users, settings and jobs that a survivor cannot vouch for |
| [Rights as a lease](rights-as-a-lease.md) | How long a cut-off node serves named users |
| [Waiting for keys](waiting-for-keys.md) | Contention without refusals |
| [Contradictions in the manual of 0.7.0](contradictions-in-the-manual.md) | Which were settled by fixes, and which are open |
| [Following a transaction](following-a-transaction.md) | A client's writes behind its transactions in flight |
| [Reads that rest on no clock](confirmed-reads.md) | Why followers confirm every read |
| [Taking a load's versions back](taking-versions-back.md) | How a cancelled load leaves no trace |
| [A review of the loosened checks](review-of-loosened-checks.md) | Verdicts on checks that had been relaxed |
| [Do `long-outage` and `remove` catch the bugs that they are for?](faults-for-replay-and-removal.md) | Two faults that have yet to catch an error |
| [The time that clients are shown](time-after-an-outage.md) | No answer from a guess at the time |
| [Stamps that a majority has heard](heard-stamps.md) | Why a write asks the time first, and what stamping ahead cost |
| [Ages in running time](running-time.md) | Leaving outages and jumps out of every age that destroys something |
| [An outage on probation](outage-on-probation.md) | Serving while only wall clocks tell how long the cluster was off |
| [One trip to the disk for a batch](one-trip-for-a-batch.md) | Direct writes, and a second copy in place of a second sync |
| [One judge of who may lead](who-may-lead.md) | Lossy, late, pausing, starved and far nodes |
| [Revoking promises](quick-failover.md) | When followers give up on a leader, what counted on a whole promise, and why a kill is noticed late |
| [A replica has one state, and a hold has an owner](replica-state.md) | What stops a replica applying, and which invariants are checked |

## Storage

| Entry | About |
|---|---|
| [Storage layout](storage-layout.md) | The first store, all in RocksDB; since replaced |
| [The store's speed](store-speed.md) | Memtables and runs of our own |
| [Reading data that is far larger than memory](cold-reads.md) | Paged indexes and filters, for one disk read a get |
| [Cold gets without a thread each](asynchronous-reads.md) | Batches through Linux's AIO, and asking fewer runs |
| [A conditional write parks its own range, and the writer never reads the disk](cold-conditional-writes.md) | Parking one range instead of the store's writer |
| [Copying a replica as files](copying-files.md) | Building a replica without sorting its rows again |
| [Garbage collection as compaction](garbage-collection.md) | Queues that were never collected, and dead spans |
| [When to fold expired history](when-to-fold.md) | The earlier rule for collecting history; since replaced |
| [Full disks](full-disks.md) | Staying within the free space, and the ballast |
| [Cutting the power under the real store](power-cuts.md) | Testing the store against lost unsynced writes |
| [Two crashes in the C library's heap](native-crash.md) | Two copies of zstd in one process |
| [Store format 6: one migration at opening, and a deadline in the row](store-format-6.md) | Taking old formats out of the read path |

## Metadata and placement

| Entry | About |
|---|---|
| [The metadata group, and how nodes get into a cluster](metadata-group.md) | One authority that requests do not depend on |
| [Many replicas on a node](many-replicas.md) | 50,000 of them, the window of campaigns, and the size of a range |
| [Placement](placement.md) | Spreading replicas while sharing ranges with few peers |
| [Spreading empty ranges](spreading-ranges.md) | Why freshly split ranges stayed on three nodes |
| [What splits and requests waited for with 1,000 nodes](wide-stalls.md) | Stalls on the metadata leader |
| [A loop for jobs](jobs-loop.md) | Keeping jobs away from splits and route lookups |
| [One rule for every move](zone-spread.md) | Keeping a range spread over zones |
| [Names that stand for several addresses, or for changing ones](names.md) | One name for all nodes, and forming only one cluster |
| [Operators' calls: permits and receipts](operators-calls.md) | Permits and receipts for commands |
| [A way back](a-way-back.md) | Finalizing an upgrade, and dropping 0.6.0 and 0.7.0 |

## Requests, clients and memory

| Entry | About |
|---|---|
| [The native protocol and the client](protocol.md) | Routing, pipelining and retries |
| [The Redis gateway: order, cursors and memory](redis-gateway.md) | Pipelines, `SCAN` and bounded buffers |
| [What goes into the client's jar](client-jar.md) | Running on Java 21 and under Spring Boot |
| [Real clients, and a new operator's first day](real-clients.md) | What Redis libraries and the operator's guide met |
| [Scans and multi-gets](scans-and-multi-gets.md) | Speeding up the slowest operations |
| [Reverse scans](reverse-scans.md) | Going back by the index, and routing by the last possible key |
| [Requests of very many keys](large-requests.md) | Keeping one huge request from stalling the rest |
| [The tail of write latency at high load](write-tail.md) | Where the slowest writes wait |
| [Background work on spare cores](spare-cores.md) | Which threads get a core first on a busy machine |
| [The tail of 0.8.0](tail-of-0.8.0.md) | Priorities, rests, a full heap and a stall that was the build's, beside 0.6.0 |
| [The serving path](serving-path.md) | Where a cold operation's CPU goes; five designs, and why 50 µs is missed |
| [What a get costs](cost-of-a-get.md) | One wait for a line of gets, and a get that keeps what it read |
| [The garbage of a write and of an export](garbage-of-writes.md) | Buffers that are used again, and what is left |
| [Saying what the slowest requests waited for](why-slow.md) | Tracing every request, and judging the backups' share |
| [Reaching a leader through another node](relays.md) | Relayed connections, and how they report a node |
| [Several range loops](several-loops.md) | Strands for plain writes, and barriers for all else |
| [Waking less often](waking-less.md) | Trading a little latency for CPU under many connections |
| [Pacing a leader's sends, and the garbage collector](pacing-and-collector.md) | How long to batch, and why ZGC |
| [Overload that outlasted its cause](overload.md) | Windows in the client |
| [Pacing the clients' searches for leaders](leader-searches.md) | Keeping a dead node from causing a flood |
| [One tree of memory budgets](memory-budgets.md) | Limits that add up to less than the heap |
| [Does a node leak?](memory.md) | Where resident memory went |
| [What TLS costs](tls-cost.md) | Throughput and latency with and without it |
| [One order for all reads and writes](one-order.md) | Marks of writes in flight, and multi-gets in one round |
| [Deadlines for writes](write-deadlines.md) | Redis commands that come late or twice |
| [Transactions across ranges](transactions.md) | Two-phase commit in which the hottest range decides |
| [Hot accounts](hot-accounts.md) | A client's order without a round trip for each debit, and low balances under many clients |
| [Keys that expire](expiry.md) | Deadlines that each reader judges at its own timestamp |
| [Named users and the audit log](named-users.md) | One check for both ports, and hiding the bounds of ranges |
| [The cost of a write](cost-of-a-write.md) | Admission by heap and disk |
| [Sealed outcomes on the serving path](sealed-outcomes.md) | What replaced the five meanings of one answer, and where errors' words are read |
| [Transactions that a reconnecting library cuts](cut-transactions.md) | Refusing what a Redis library sends after it reconnects |
| [Revoked certificates](revoked-certificates.md) | Why an overdue list stops nothing |
| [Remembering Redis transactions that have ended](remembering-ended-transactions.md) | Knowing a resent Redis transaction in fixed memory |

## Measurements

| Entry | About |
|---|---|
| [The main job at real size](real-size.md) | Payments traffic on data far larger than memory |
| [The baseline](baseline.md) | The first version, against which later ones are measured |
| [The runs behind the published figures](measurements.md) | Every run, by release |
| [Comparing with other stores](comparing-with-peers.md) | How the comparison was made fair |
| [The large runs](large-runs.md) | What held 60 and 1,000 nodes back |
| [The performance of version 0.3.0](performance-of-0.3.0.md) | That release's figures on one machine |
| [The large runs of version 0.3.0](scale-of-0.3.0.md) | That release's figures on many machines |
| [Where an exported full's CPU goes](cheaper-exports.md) | Two designs that lost |
| [An export that stays off the heap](export-memory.md) | Direct buffers, one file at a time, and fewer questions |
| [A node that returns](returning-nodes.md) | What it costs the others |
| [A node that is short of CPU](starved-nodes.md) | How it is found |
| [Crowded machines](crowded-machines.md) | CPU and the tail, with cores stolen |
| [The figures of release 0.7.0](release-figures.md) | Every run, and each target as met or missed |
| [Where 0.7.0's extra CPU goes](cpu-of-0.7.0.md) | A regression that is only partly explained |
| [Version 0.7.0 on separate machines](separate-machines.md) | Frozen zones, restores as nodes are added, and real size |
| [What the fixes of 0.7.1 cost](cost-of-0.7.1.md) | The fixes, timed against 0.7.0 |
| [Where the main job's time goes](where-the-time-goes.md) | A backup and a restore on sixty machines, beside their limits |
| [Comparing builds at real size](comparing-builds.md) | Loading at once, measuring in turn, and probes of the host |
| [Version 0.8.0 on separate machines](separate-machines-for-0.8.0.md) | Real power cuts, and the stalls of sixty nodes |
| [The notes of releases 0.1.0 to 0.7.1](earlier-releases.md) | What each changed, and its upgrade steps |
| [The performance page before 0.8.0](performance-before-0.8.0.md) | Figures that were not measured again |
| [The figures of release 0.8.0](figures-of-0.8.0.md) | Every run, beside the peers and 0.6.0 |

## Testing and tools

| Entry | About |
|---|---|
| [Bugs found by simulation](bugs-found-by-simulation.md) | Each bug, with the test that now sets it up |
| [What the fault test found](bugs-found-by-fault-tests.md) | Bugs seen from outside, on real processes |
| [What reading the code found](bugs-found-by-review.md) | Bugs that no test had met |
| [Checking every promise from outside](checking-every-promise.md) | Extending the fault test to limits, times and roles |
| [Planted bugs](planted-bugs.md) | Whether the tests notice a broken rule |
| [Fuzzing the parsers](fuzzing.md) | Coverage-guided input for every parser |
| [Checking every answer without remembering every key](workload-checks.md) | How the load generator judges answers |
| [Leaving backups alone](unattended-run.md) | Schedules, pruning and restores over compressed days |
| [Running the systemd unit](systemd.md) | The guide's commands, run on containers |
| [Builds in a checkout](launcher-builds.md) | Rebuilding without breaking running nodes |
| [Making a JVM command answer in half a second](command-startup.md) | Class caches, and lazy commands |
| [The simulator's reach](simulators-reach.md) | Taking it to where the bugs were |
| [Checking the one order](checking-one-order.md) | Two checkers with no excuses |
| The outside cases on 0.7.0: [backups](release-cases-backups.md), [nodes](release-cases-nodes.md) | Those that failed or missed their triggers, and what replaces them |
| [The last check of 0.7.0](last-check-of-0.7.0.md) | Each promise against the clients' record |
| [Pinning what a request costs](request-costs.md) | Counting a request's syncs, frames, thread changes and timers |
| [Features drawn together in the simulator](features-drawn-together.md) | One seed that draws features freely, and what it found |
| [What the tests of 0.8.0 check](what-the-tests-check.md) | Each scenario, fault and check, and the tests behind each guarantee |
| [The time that all tests take](test-time.md) | The order of CI's checks, and the compiler's flags |
| [Names and rooms](names-and-rooms.md) | How `archive` and `backup.jobs` were divided, and the old and new names of classes |
| [One harness](one-harness.md) | One package, seven commands, and a brief run of each in CI |
| [The last check of 0.8.0](last-check-of-0.8.0.md) | Each promise against the clients' record |
| [The checks of 0.8.1](checks-of-0.8.1.md) | What its fixes were tried with, and what is still to do |
