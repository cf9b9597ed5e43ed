# The notes of releases 0.1.0 to 0.8.0

Each is as it was published. The [changelog](../CHANGELOG.md) has the current release.

## 0.8.0

### To upgrade from 0.7.1

1. From an earlier release, go to 0.7.1 first, with its Java clients and command lines: older ones are now refused. A cluster that may be stopped can come from any release at once.
2. Take the steps in the table that apply to you. Install the new systemd unit, or remove `ProtectClock=true` from yours, so that a node can see whether NTP has set its clock. Its `LimitNICE=30` lets the log's writer go first.
3. [Upgrade](../docs/upgrading.md#one-node-at-a-time) one node at a time, and then standbys, workers and command lines. Load the new `deploy/alerts.yml` and `deploy/grafana.json`.
4. Run `stillframe upgrade finalize`, on each standby too, or wait a day. Until then any node can [go back](../docs/upgrading.md#going-back), and the changes marked † are off.

| If you | Now | Do |
|---|---|---|
| Pipe into `import -`, or import a named pipe | It is refused, since half of a pipe looks like a whole one | Use `import --run 'PROGRAM'`, or add `--rows N` |
| Import CSV with a line of two fields above its header | It is refused, since that could be a row | Add `--header-line N` |
| Unpack exactly three items from a row of `SF.SCAN`, or two from `SF.GET` | A key that expires has its deadline as one more | Allow that item |
| Send `SELECT` with a database other than 0, and ignore the error | Commands on keys are refused | Use a key prefix |
| Use `WATCH` or `MULTI` with Lettuce, ioredis or node-redis | For a minute after one [may have been cut](../docs/redis-protocol.md#transactions-that-are-cut), a new connection can be refused briefly | Retry, and end each `WATCH` |
| Pipeline other commands behind `SF.CHANGES` | Its page is empty, even with `BLOCK` | Give the feed its own connection |
| Pass times from a program's own clock as `ASOF`, `FROM` or `--as-of` | On a cluster that was restored or promoted they get `TOOOLD`, and some do after a repair | Round them to whole microseconds |
| Read inside a repair's window | It gets `TOOOLD` | Compare the keys as of `exact_through` and `opened_at` |
| Run `declare-successor` without write access to the collection | It is refused | Add `--take-over` |
| Restore the newest state of an older copy of a collection, into the cluster that wrote the original | It is refused, and names the time | Give `--as-of` |
| Run `backup reindex` after deleting the newest backup's files | That backup stays listed | Remove it with `backup delete --id` |
| Restore or read a backup that `backup verify` has noted as damaged | It can be refused at once | Verify it again, or add `--accept-incomplete` |
| Call `user revoke` or `user set` from a script | Beside a node that has just gone down, it takes up to 15 s | Allow 30 s |
| Manage a cluster as a named admin | Those commands need the metadata leader | Keep the admin role's certificate for outages |
| Delete backups that a dead restore holds, in a collection that gets no more | The hold no longer ends by this machine's clock | Remove the file that the refusal names |
| Rely on cluster time to follow corrected clocks | `clock.max-jump` is `1s` by default | Run `stillframe clock accept`, or set it to `1m` |
| Lowered `export.rate` to spare a link | The round that saves a restore's or an import's rows may go up to `restore.rate` | Lower that too |
| Take a collection from a running cluster | It is refused | Add `--force` |
| Rely on a former cluster's backups to stay after `--take-over` | A schedule that came with the restore prunes them by the same retention. They stay if they have writes that the successor lacks, or if it keeps less than theirs did | Pin those that must stay longer |
| Have a standby or `backup worker` of 0.7.1 | It refuses a collection with a borrowed full | Upgrade it before a take-over |
| Run `declare-successor` in a drill | The live cluster stops serving† | Take it out of the drill |
| Have a zone that is 20 ms or more from the others | It holds no leases | Name it in `placement.lead-zones`† if it should |
| Reboot all machines without NTP | However short the outage, lifetimes and `range repair` wait for up to ten minutes | Run `stillframe clock accept` |
| Chart the stages of a write | `lease`, `confirm`, `key` and `prepare` have left `queue`, and `store` has left `apply` | Add them |
| Run the benchmarks or the fault test of a checkout | Most have new names | See `bench/README.md`, and use `python3 -m harness.faults` |
| Parse the text of `backup list` or `schedule list` | It has changed | Use `--json` |

### Added

- **An upgrade can be undone** until it is finalized: `upgrade status`, `upgrade finalize` and `upgrade hold`.
- **[`switchover`](../docs/disaster-recovery.md)†** has a standby take its source's place, with every write, its users and its schedules. Java clients follow, and the way back is the same command. A standby warms its code up beforehand. `job promote` and `reopen` suspend the users that another cluster may have revoked.
- **After a failover, new writes are in a backup within seconds†,** at any size: `--take-over` borrows the former cluster's full. A collection whose owners followed each other is one history.
- **[`init --restore --online`](../docs/disaster-recovery.md#serving-during-the-restore)** serves within seconds, whatever the size, and loads the keys that are asked for first.
- `restore --follow --rejoin`† makes a former source a standby without a full copy, and saves the writes that it drops. A source that finds a declared successor stops serving† until `reopen`.
- **A node that is lossy, late, pausing or out of its clients' reach gives its leases away,** and `status` says why. A client that cannot reach a leader goes through a follower. `placement.lead-zones`† names the zones that lead.
- **A failed leader is replaced sooner†:** when its port closes, or after 0.4 to 0.5 s of silence in place of a second.
- Ranges grow with the data†, up to 4 GiB, so 40 TB makes about 14,000 without tuning. A `range.max-size` that you have set still holds.
- **`why-slow`** says what the slowest requests waited for, and how much of that backups caused. `top keys` lists the busiest keys. The metrics count waits in the Redis gateway.
- **One schedule keeps years of backups:** `--keep-daily`, `--keep-weekly`, `--keep-monthly` and `--keep-yearly`†, `backup pin`, and `schedule alter`.
- **[A second copy](../docs/second-copy.md)** in another folder or bucket: `backup copy`, and `--copy-to`† on a schedule.
- **Drills** really restore, compare with the cluster, and estimate the recovery time: `backup drill`, with `--sample`†, and `--drill`† on a schedule.
- `--key-command` takes [backup keys from a key service](../docs/backup-and-restore.md#keys-from-a-key-service)†. Nodes refuse the certificates in `ca.crl`, which `cert revoke` writes.
- Alerts cover a schedule that has never succeeded, a cluster without backups, and a standby that has failed. `status` names whatever keeps backups past `--keep`.
- [Runbooks](../docs/runbooks.md) give the command for each alert.
- `backup pin` and `backup unpin` write audit lines. `local start` takes `--key-command`.
- `backup list` opens with what can be restored, and fits a terminal. `schedule list` shows each schedule's key.
- An idle continuous schedule makes at most 60 requests a minute†, in place of 700. Temporary S3 credentials are kept until they near their end.

### Faster

- A write takes one sync in place of two†. The log keeps a second copy of its last 2 MB†, from which a start mends damage that used to cost the node.
- A cold key is read while its lease is confirmed. Gets, writes and exports make a third less garbage. Loops rest only while cores are short.
- A node sends its peers fewer packets, and answers HTTP on a thread of its own. After a bulk load, compactions no longer fill the heap.
- An export keeps its files outside the heap, in up to 6% of the heap's size. On ext4 and XFS it writes a folder's files past the page cache. A restore keeps more requests to a bucket under way.
- `backup worker`, `merge`, `verify` and `dump` start in half the time. Frequent incrementals no longer have every change exported a third time, and pruning keeps no changes from before a merged full.
- A node with 50,000 replicas outlives the loss of a zone. It holds 256 elections at a time, first those that requests wait for.
- One Java client's guarded transfers on a hot account share their round trips, and keep their order. Credits pass the debits that wait for them.

**Slower:** on cold data, write p99 beside a full is still [about three times that of 0.6.0](../docs/known-issues.md#times).

### Fixed

| Lost data or a wrong answer in 0.7.1 | Now |
|---|---|
| A returning node erased the last copy of a lost range's keys | It keeps what no copy replaces, and `range repair` uses that |
| Clocks that were ahead, or a long outage, dropped history and pruned backups | Ages count running time. After three days off, `--keep 30d` reaches back 33 |
| Such clocks expired keys and freed locks | An outage in which all machines rebooted is [on probation](../docs/operations.md#an-outage-on-probation) until NTP, an operator or ten minutes confirm it |
| A standby with slow clocks served expired keys | It deletes them†, or its promotion waits |
| A standby gave up sound incrementals before a bad one | It goes as far as sound backups lead |
| One bad download failed a restore, or condemned a backup | Every reader tries three times |
| A restore started on known damage, and `backup list` offered moments that its key could not open | Both name what works |
| `backup reindex` hid the loss of the newest backup, and a full that 0.7.0 merged showed a time before its cluster as empty | Both are refused |
| A merge's proof missed an error in an overwritten version | Each piece keeps the checksum that a second replica confirmed. Only an error that both make still passes |
| A fast clock let `backup delete` ignore a restore's hold | Holds count from the newest backup's time |
| `EXEC`, scans and feeds went on across a repair | They are refused |
| A former cluster's timestamps passed for this one's | Timestamps end in a tag of their history† |
| A second successor was declared while the collection was away | It is refused |
| A Redis library that reconnected ran `EXEC` without its `WATCH`, or half of a `MULTI` | It is refused, across nodes and restarts too† |
| After a refused `SELECT`, ioredis wrote into database 0 | Its commands are refused |
| A copy by `SF.SCAN` and a feed kept expired keys | Replies give deadlines |
| `import` completed with half of a pipe, or dropped rows above a late header | Both are refused |
| A pause that no clock counted stamped a write below an earlier one | A leader first asks a follower the time. **That adds a round trip to a put** |
| A node served withdrawn rights after `user revoke` had returned | The command returns only once none can. A named user's scans, feeds and reads of the past take one more round trip |

- Requests no longer wait for an export's throttle: restored and imported keys open at once, and a feed holds up no other command. **Continuous backup lags after a large load instead.**
- A restore no longer fails when a schedule folds and prunes beside it. Folded rounds go sooner, and a round that an incremental overtakes keeps its history.
- A rebooted node that restarts keeps the replicas that had caught up. On overloaded nodes, transactions no longer turn each other away.
- A node that loses large packets gives up its leases, `range move-lease` works to a far node, and a repair no longer waits for ever on a node without leases.
- `range repair --dry-run` names the right source, and `node drain` counts replicas on their way. `status` names `node lost` before `range repair`, a standby's job, and no disputed range as whole.

## 0.7.1

This release only fixes bugs. Some could lose data, so read [what 0.7.0 may have harmed](#what-070-may-have-harmed).

### To upgrade from 0.7.0

1. Take the steps in the table below that apply to you. From 0.6.0, take [those of 0.7.0](#to-upgrade) too.
2. **Do not run `node remove` until every node is upgraded.** If a node has exited as removed though nobody removed it, keep its directory, and [start this release on it](../docs/upgrading.md#data-from-earlier-releases). Starting 0.7.0 on it again can stop more nodes.
3. Take a backup, and [upgrade](../docs/upgrading.md#one-node-at-a-time) one node at a time. Stop each gracefully, since 0.7.0 can replay a merge wrongly after a kill. **An upgraded node cannot go back.**
4. Upgrade command lines, Java clients and each `backup worker`. A `--merge` schedule prunes nothing while an old worker or node gets its tasks. An old command can still report a failure that took effect, and an old client's guarded write can overtake its earlier one.

| If you | Now | Do |
|---|---|---|
| Run `restore --replace` from another cluster's backups, or `--into` from those of a cluster whose keys this one took over | It is refused. So is any restore of another cluster's state from a collection that has this cluster's too, or of a prefix to a later moment than the cluster was restored to | Add the `--cluster ID` that the refusal gives |
| Run `backup verify` with read-only access | It notes damage under `damage/`, for `backup list` | Let it write there |
| Resume `changes` from a `resolved` time | After a failover or a repair, a time is refused, or may mean another history. Each `resolved` line has a `cursor`, and its time can repeat | Resume with `--cursor` |
| Read the past, or run a feed, over keys that are restored from another cluster's backups, other than `--into` a new prefix | Times before that restore ended are refused, through Redis with `TOOOLD`. Running feeds get it too | Start from a scan |
| Copy keys with `SF.SCAN` and a feed | The copy keeps scanned keys after they expire, as it did before | [Ask for their deadlines](../docs/change-feed.md) |
| Created a schedule after a `range repair` | Its chain and its standbys may hold the lost writes | Take a full by hand, and form the standbys again |
| Run the `backup verify` of 0.7.0 | It reports a false mismatch for a full that was taken while keys expired during a rollback | Upgrade the command |
| Import CSV whose rows have more or fewer fields than its header, even empty ones, or that has a second header | It is refused, with the line | Give every row the header's fields |
| Pipe CSV without a last line end into `import` | It is refused, since it looks cut | End the line, or import a file |
| Import base64 without padding | It is refused, since it looks like plain text | Pad it |
| Send many transfers that guard one account with `AtLeast` from one Java client | They keep their order, and so take turns. Very hot accounts take a third to a half as many a second | Use several clients |
| Run `range repair` from a runbook | It is refused if the survivors' clocks are over 10 s behind the command's, each other, their logs or a backup | Run the new command on another machine, whose clock is right |
| Repair a lost metadata group | It is refused for a named user, or beside a node of 0.7.0. Afterwards named users get `NOPERM`, no history or backup is deleted, and restores, imports and standbys are paused | Upgrade the survivors, and use the admin role's certificate. Then confirm each with `user set`, `config set history.retention`, `schedule resume`, and `job resume` or `job cancel` |
| Take incrementals after a repair, in a collection that it did not read | They may be refused | Give the repair `--from` that collection, or take a full |
| Use named users | They get `UNAVAILABLE` after 15 s without a metadata leader | Use the roles' certificates for outages, and for what must outlast one |
| Run a large import, prefix restore or rollback beside continuous backup | Its keys stay closed until the schedule has exported its rows, so that the backup does not fall behind | Raise `export.rate`, or `schedule pause` to open them at once |
| Parse the audit log | There is a new outcome, `unknown`, and pruning has `started` lines | Accept both |
| Run `backup delete` with neither a writable home nor a cluster | It is refused | Give `--audit-log FILE` or `--addr` |
| Move a `--merge` schedule's old backups to an archive class before they are pruned | Pruning must read them, so it waits and names the file | Move them later, or to `GLACIER_IR` |
| Copy a node's directory | A node whose log lacks `synced-to` counts as damaged | Copy it whole. [A lone node has a way back](../docs/operations.md#a-disk-is-damaged-or-old) |
| Replace a damaged backup's file from a copy | Nothing is deleted in that backup's favour while `verify`'s note stands | Run `backup verify` again |
| Use `WATCH` with node-redis | A crash, a cut or the stop of a 0.7.0 node can run `EXEC` without it | Set `disableOfflineQueue: true` before the upgrade |
| Expect a version in every page of `BLOCK 0` | A page may be empty, and only raise `resolved` | Go on from its cursor |
| Run a feed over keys that `range repair` has ever rebuilt | It gets `TOOOLD` once, when the last node is upgraded | Scan again |
| Take a repair's `lost_until` for the time when its keys opened | It is `unknown`, in JSON 9223372036854775807, unless the survivors can prove it | Read `opened_at` |
| Set the clocks of a running cluster forward by over a minute | Cluster time does not follow, and `status` warns | Raise `clock.max-jump` until the warning ends |
| Repeat a recovery from a script, with `declare-successor` | It is refused if an earlier attempt was declared | Add `--take-over` once that cluster is gone. Let new clusters write to `holds/` |
| Take incrementals by hand, as in a planned failover | One is refused while its chain needs a backup that `backup verify` has found damaged | Take a full, or replace the file and verify again |
| Run a standby | One of 0.7.0 is not told of a repair's lost writes | Upgrade it too |
| Resume an import over an hour after its command died | It has been undone | Pause its job |
| Run near the peak load, or count on gets that stay in one zone | Each get waits for a follower, and each batch of writes for a second sync. That [costs speed](cost-of-0.7.1.md#confirmed-reads) | Check the headroom first |

### What 0.7.0 may have harmed

| Bug | How to tell |
|---|---|
| After a kill just after a merge and 30 s off, retried writes could be applied twice, over later ones | **It cannot be detected** where all replicas did it. Reconcile the keys that were written in the minute before such an outage |
| A node on an old disk could outvote one that was replaying a split, and confirmed writes were lost | **It cannot be detected.** If you brought a node back from a snapshot while another restarted, check the writes from just before |
| After a power cut with slow wall clocks, a write could be stamped below confirmed ones while a split was replayed | A read or backup as of those seconds may show it without the earlier writes |
| An `EXEC` of large values that lost its answer beside a merge could run twice, and an applied write could get `TOOLARGE` | `history` shows the versions while they are retained |
| A kill within a minute of a split and a merge could delete two ranges | They stayed unavailable. `range trust --uncompared` helps if one copy is left; otherwise they need a backup |
| A paused node could carry out an old command after it had been undone, and so delete backups or history, or give rights back | Check `config list`, `user list`, `schedule list` and `node list`. That node's audit log shows the late call |
| `restore --replace` could report a failure and run all the same | `job list` shows the job |
| A rollback could take a former cluster's state after a failover, or go back too far with an age just after a power cut | Compare the job's time and keys with what you meant |
| `--keep` and `backup delete` could remove the last sound copy of a moment | Nothing was lost if `backup verify` finds no damage |
| A restore of the newest state could take an older one, from a copied collection, a log without its end, or a store with unsorted listings | Compare its time with `backup list` after `backup reindex` |
| Changing a schedule, deleting a round, or one nearly full disk could leave a gap | `backup list` shows it |
| A time from `SF.NOW` or a feed could come again, behind a slow link, in a partition, or after a power cut with slow clocks. A payment could land after its deadline, and a feed could skip writes | Read the keys of payments that you gave up, and scan the feed's keys again |
| A feed or scan that was resumed by timestamp after a failover or a repair, or a feed from the middle of an import, could give a wrong copy | Scan again |
| After `range repair`, a cancelled or completed `restore --replace` could run again | `job list` shows a restore that began before the repair and completed after it |
| A repair's report could lack transactions and imports. Later backups could hold half an import, and a full `--with-history` hid older backups of the window | Do not restore moments inside such a job or window from those backups |
| A backup `--with-history` could claim time before its cluster existed | It restores that time as empty |
| A merge could complete with another cluster's keys after a take-over, or answer with an earlier merge's full | `backup list` shows each full's cluster and time |
| `import` could shift columns, cut values, drop a leading space, or decode plain text as base64 | Import the file into another cluster with this release, and compare |
| After a repair that rebuilt the metadata group, a revoked user, a dropped schedule, a cancelled restore or an old retention could come back | Check `user list`, `schedule list`, `job list` and `config list` |
| With a slow wall clock on a rebooted survivor, a repair's `lost_until` was too early | If it lies before the time of the repair, check the writes between, scan again for feeds, and take a full |
| An import, restore or rollback could load a row twice | Feeds and incrementals have it at two timestamps. The stored value is right |
| A node that `user revoke` named could go on serving that user, and an old authority's connections stayed open | Allowed requests are not logged. Check `history` of the keys that the user could write |
| A command just before a crash could lack its audit line, and one logged as `failed` could have taken effect | Check `user list`, `config list`, `schedule list` and `job list` |
| A lone node that lost the end of its log together with `synced-to` served old values | **It cannot be detected,** except against a later backup |
| A write could land after `UNKNOWN` on a node that ran on, cut off, while the others rebooted with slow clocks | `history KEY` shows the order |
| With node-redis's defaults, a restart could lose an update that was made under `WATCH` | **It cannot be detected.** Compare with your own records |
| Damage to the last second of most logs, with a power cut, lost confirmed writes | **It cannot be detected** |
| A leader whose clock missed a pause could serve stale reads or old lists and settings, leave writes out of a feed or a round, or call a committed transaction aborted | If a hypervisor has hidden pauses of over a second, take a full and scan again |
| A value that changed in memory before it was flushed was served and stored | The audit reports such a replica |
| A standby kept writes that a repair had lost, if their backup was deleted | Form every standby again that is older than a repair of its source |
| A repair could erase rounds that the collection's log lacked, or bring back writes that an earlier repair had lost | Compare the report's `exact_through` with its plan's. Compare a span that came from backups alone with a restore of that moment |
| A cancelled or failed `restore --replace` gave keys their old values as new versions | `history KEY` shows a second `put` of the same value. The values are right |
| A node that had missed a split could delete the last copy of a lost range when it returned | The repair's report has that span from a backup, or as empty |
| A transaction that was retried across a repair and a merge could be applied twice | `history KEY` shows both versions |
| A pipelined `GET` could miss its own connection's writes while its user's rights changed | **It cannot be detected.** Nothing was stored wrongly |

### Other changes

- `SF.NOW`, scans, feeds, `TTL` and `WATCH` of an absent key wait for cluster time as writes do. So after an outage no scan shows an expired key, and no fresh `WATCH` fails. Jobs and schedules wait for it too. Without cluster time, a Java client of 0.7.0 that must look for a leader can get `UNAVAILABLE` for a get.
- A feed that starts up to 500 ms in the future waits for that time, so `resolved` is never ahead of a later write.
- A node that has been cut off for 15 s answers `UNAVAILABLE`, not `NOPERM`, to a user that it does not know. An `MSETNX` of a forbidden key inside `MULTI` gets `NOPERM` even if it would set nothing.
- A moment without keys before a cluster's first backup is refused if 0.6.0 or 0.7.0 took that backup, and `backup list` shows the period as unproven. `restore` asks for `--as-of` if the collection has lost backups that this cluster's jobs or schedules wrote or restored.
- A restore's pinned boundaries come back although their splits fail at first. `restore --replace` is not refused for a dead node that shares no range with a tight one. `range repair` takes no history that a later full contradicts.
- A flipped bit in the index of unflushed rows stops the node, where it could hide a row. On a cluster of one node, retried writes of a damaged key do not hold up their range.
- After an upgrade has ended, neither a client's old connection nor a restarted node refuses a request as if it went on.
- An operator's command takes effect at most once. One that loses its answer asks for the outcome for 30 s, and otherwise says "may or may not".
- A split, merge or lease move that is given up, and a change of key or take-over that meets an outage, end with `UNKNOWN`.
- `node remove` stops no other node. A replaced node is taken back at any address, but only on a release that the cluster can use. `local start` works after a removal.
- Transactions with one very long key no longer exhaust the heap. Directories that 0.7.0 left so open with the same heap.
- Pipelined `EXPIRE`, `PERSIST`, `GETEX` and `APPEND` of large values wait for room on disk. So do transactions of them. A node keeps room for a copy of RocksDB's files, so `status` shows that much less. If 0.7.0 exits with "No space left on device" at each start, free 128 MiB on each disk and start this release. Lower `history.retention` until those ranges serve again.
- A transaction that rewrites over 2% of the heap commits, or gets `TOOLARGE` if it would also hold over 24 MiB on one node.
- Garbage collection leaves a full disk its last space, and `import` refuses hex text that cannot fit.
- Restores, `backup verify` and `backup delete` count the newest backups that a collection's log lacks. A restore goes round a backup that `verify` has found damaged.
- A dropped schedule holds its history for one more `history.retention`. A paused or failing schedule prunes nothing.
- `user set` and `user revoke` name a node that could not save the change. The audit log gives keys exactly, and names clients without TLS.
- `range repair` ends after a further loss, and despite a survivor's bad block if another replica or a backup has the keys. A standby can be repaired once its job is cancelled. The report's `notes` say what cannot be known. It waits up to a minute for healthy ranges to elect leaders. A restore or import that the survivors saw only being prepared ends as `unknown`.
- A feed from the middle of an import or a restore, or from before a repair's loss, gets `TOOOLD`. `history` shows no row of a cancelled job.
- Keys that expire during `restore --replace` are left out of later fulls and fingerprints.
- A failed merge no longer stops later merges and `--keep`, and a changed schedule keeps its workers.
- Chains of thousands of incrementals are read in passes, which takes more requests and far less heap.
- A rollback counts keys that have expired since the backup as absent. `EXPIRE ... LT` of far deadlines commits across ranges. Java's `run` returns after `close`, and can write the key at which its scan starts.
- Within 15 s of a `user set` or `user revoke`, every node has learnt of it or stopped serving named users. Taking an authority out of `ca.crt` closes its connections.
- Commands, pruning and `backup delete` begin only once their audit line is on disk. Plain files that 0.6.0 left in an encrypted collection go by themselves again.
- Restores and merges refuse moments that a schedule of 0.7.0 built on lost writes, if the collection still has a schedule and the repair is under 30 days old. `backup list` leaves those out.
- `--keep` and `backup delete` compare each merged full with its inputs before they delete those, and so read over twice the bytes. A legal hold no longer stops the pruning of other backups.
- `backup merge` refuses if the log lacks the newest backup. A schedule's merged full has the present range boundaries. A standby leaves a damaged full for the incrementals that run past it.
- Hundreds of connections with `MSET`s on the same few keys wait their turn. Neither they nor a backlog for one slow range get other writes refused. Wide transactions no longer time out when a few run at once.
- Feeds go on beside a throttled backup or many restores, and their consumers learn of new nodes. A named user's `now()` outlasts the death of a node.
- `TTL` no longer answers 0 for a key that was just renewed, and takes one more read. `PEXPIREAT ... LT` compares whole milliseconds. In `MULTI`, `MSETNX` may follow writes of its keys, and `TTL`s of large values are not refused. Long `SCAN` patterns stall nobody.
- If the wall clocks show an outage of over 90 days at a start, writes wait for ten minutes and `status` warns, so that wrong clocks can be set before keys expire.
- A Java client that reaches two declared successors follows neither. Cached values have checksums.
- The console marks dry runs and a standby's lag, shows every unfinished job, and names the nodes to start. `status` warns of a lifecycle rule that frees nothing, and of too few nodes for `replication.factor`.
- A cancelled or failed restore, rollback or import leaves no version and no pinned range, and is undone on full disks too. Its stores get format 7. A restore or import from before the upgrade's end is still undone by deletes. A rollback is refused if it would fill the disks that hold its ranges.
- Feeds outlast a restore or an import that takes longer than `history.retention`, since such a job holds history. A restore holds its backup from its first step. Hung backups give their memory back.
- A schedule takes a new full, warns and shows its true lag once `backup verify` has found its chain damaged. After a recovery or a promotion its first full reaches back to the opening, or `status` names the gap.
- A file that may not be deleted, or a damaged incremental, holds up no other deletion. Deleting works on a disk with no free block. One silent node no longer slows the proof of a merged full.
- `range repair` goes round damaged, missing or archived files that a restore would not need, and reads a read-only collection. A second one with `--from` brings back a last node's damaged keys.
- A Java client's transactions on one busy key no longer wait for each other's answers, and its callers of `run` take turns. Many connections' guarded debits no longer get `OVERLOADED`.
- A range that is down no longer stops feeds of other keys through a transaction, or a scan whose limit ends before it. `EXISTS` of large values in `MULTI` is not starved.
- A graceful stop lets a Redis connection end its `WATCH` or `MULTI`, for up to 5 s.
- One bad sector in the log's unflushed part is mended at the start. A replica that stopped at a bad block no longer fills its disk. On a lone node, a write that reads a bad block fails, and its range goes on.
- `range trust --uncompared` is needed only while a replica that could check the leader is down. A node that is needed despite its old disk can be restarted. A copy that a majority needs does not wait for `replication.transfer-rate`.
- A node that loses large packets gives its leases away, and `status` names it. So does one that is short of CPU beside a dead one. A replica is rebuilt even if its leaseholder cannot reach the spare. A full disk recovers sooner after deletes.
- Mass deletes are paced like other writes, and refused at 192 MiB free, or less on small disks. A burst of writes does not fill a follower that has less room than its leader. A disk under 1 GiB gets smaller history files.
- Many imports or restores no longer stop a schedule's incrementals, or keep a range from getting a new replica. A backup by hand that cannot name them all fails, where it hung.
- `schedule drop` deletes the files of unfinished rounds. `workload split` returns only when leases are balanced.
- At a graceful stop, the commands of a Redis pipeline that still wait after 3 s get `UNAVAILABLE`, so none is applied without its answer. A named user's refused reverse scans no longer make permitted calls fail.
- A start that ends the upgrade from 0.7.0 repeats no time after a power cut with slow clocks. It can wait for 20 s.
- A lone node with a bad block gives that range no new replica, where the attempt stopped the range.

## 0.7.0

### To upgrade

1. Bring every node to 0.6.0 first. A node of 0.7.0 refuses to talk to one before 0.6.0.
2. Take the steps in the table below that apply to you.
3. Upgrade standbys and every command line before the cluster that they read from. Version 0.6.0 refuses a collection once it has a log, which its owner begins with the first backup after its last node is upgraded. That backup reads every manifest once.
4. Take a backup, and [upgrade](../docs/upgrading.md#one-node-at-a-time) one node at a time. **A node that has run 0.7.0 cannot go back.** Until the last node is upgraded, backups go on, but pruning, folding, take-overs and changes of key may wait.
5. Upgrade Java clients. Those of 0.6.0 keep working, but their multi-gets can return a deleted key.

| If you | Now | Do |
|---|---|---|
| **Run a cluster of one node** | It serves after the upgrade, but after its next reboot only on the operator's word that it is alone | Add `--single-node`, and drop `--join` |
| Form a new cluster through a `--join` name that stands for several nodes, or through a single alias | `init` refuses, since DNS may hide other nodes | Add `--nodes N`, or list the advertised addresses |
| Rely on `CROSSGROUP` to catch keys without a common `{tag}` | Such a write is a transaction, and succeeds | Check the tags in your program |
| Have Java clients that follow restores | They move only to a cluster that was declared the successor | Add `declare-successor` to your runbooks, after `init --restore` and `job promote` |
| Wait for a job by its `state` | After a `range repair`, a restore or an import can end as `unknown` | Take that state as final |
| Pass 0 to `UnchangedSince` | The Java client refuses it | Read with `snapshot(keys)` and pass `unchanged()`, or use `HasVersion(key, 0)` |
| Match `Write`, `Version` or `Step.Set` with a record pattern, or switch over every `Step` or `Response` | They have more components and kinds. The old constructors remain | Add them |
| Use Netty, Jackson or JCTools without declaring them | The Java client no longer brings them in. It holds renamed copies | Declare them. Put `io.stillframe.shaded.` before a Netty property that is meant for the client |
| Call `Tls.roleOf` or `Tls.expiries` | A certificate may name a user | Use `bearerOf` and `Bearer` |
| Read from nodes that are cut off from most of the cluster | They refuse reads after six minutes, or at once after a restart | Point clients at the others |
| Have little room in a node's directory | It also holds an audit log of up to 512 MiB | Move that with `--audit-log` |
| Pass a time of day or an age to `--as-of` | It is refused where most wall clocks did not confirm cluster time | Pass one of the timestamps that the refusal names |
| Start to encrypt with `backup change-key` | A plain collection is refused a key. Mixed ones that exist go on | Create a schedule into a new collection |
| Restore or fingerprint backups that 0.4.0 may have written | They are refused | Add `--accept-incomplete` |
| Take incrementals by hand on a full of 0.3.0 | They are refused | Take a full |
| Read `restorable` from `backup list --json` | Moments that may precede an old release's recovery are under `unproven` | Read both |
| Delete from a collection whose cluster is gone | `backup delete` needs the collection's log | Run `backup reindex` first |
| Copy collections, limit a bucket policy to their folders, or read them with your own code | They also hold `log/`, `checkpoints/` and `conditional-writes`. Manifests have format 3, and the identity format 2 | Include those. Run `backup reindex` after adding or removing backups by hand |
| Back up to a versioned bucket | Nothing is deleted unless its lock can be read | Allow `s3:GetBucketObjectLockConfiguration` or, under Object Lock, `s3:GetObjectRetention` and `s3:GetObjectLegalHold` |
| Set `HTTPS_PROXY`, `AWS_CA_BUNDLE`, `AWS_DEFAULT_REGION` or `AWS_ENDPOINT_URL` for nodes | They count [as for AWS's own tools](../docs/destinations.md). With the last, the bucket goes in the path | Check the nodes' environment |

### Changed behaviour

- **All reads and writes fit one order, which agrees with real time.** A get of a key that is being written waits for that write. Most multi-gets take one round.
- Placement never lowers a range's spread over zones, and moves no replica for a node that has been away for less than `replication.dead-after`.
- A replica that applies a write differently stops serving within seconds, and is copied again. A leader is copied only in a state that another replica has confirmed.
- `status` counts the ranges that a new metadata leader has not heard of as `unknown_ranges`, and no longer as unavailable. A `--single-node` cluster is not under-replicated.
- After reboots that some machines do not return from, all writes can [wait for them or for `node lost`](../docs/operations.md#nodes-that-stay-away). With seven nodes or more, one such machine costs seconds.
- A node runs a range loop and a store writer for about every three cores, up to eight of each.
- Restores, rebuilds and exported fulls take less CPU. During a restore, a node uses native memory of up to a sixteenth of its heap's size.
- Beside traffic, the audit keeps to a raised `replication.check-rate` of up to 8 MiB.
- The Java client finds the new leaders of all of a dead node's ranges in one call.
- **A request takes about 9% more CPU, and on cold data write p99 beside a full is [two to three times as long](../docs/performance.md#the-main-job-at-real-size).** Check that your nodes are half idle before you upgrade.
- A restore of a prefix needs only its own ranges to serve.
- A removed node exits with status 3 at every later start.
- A schedule's last success counts continuous rounds.
- A node that is short of CPU gives its leases away, and `status` names it. A graceful stop takes 0.2 s longer.
- A restore no longer goes through the log because one replica is down.
- Every metadata voter keeps the directory of ranges in its heap, at about 1 KB a range, and so is ready to lead. `status` no longer walks all ranges, and a node with many replicas restarts sooner.
- `/readyz` answers 503 while none of the nodes that share a node's ranges can reach it.
- Files that root writes into a directory collection go to the owner of its `data` folder.
- A DNS name stands for all of its addresses, and is looked up again for each connection. `/readyz` waits until a restarted node can be reached and has caught up.
- A collection keeps a numbered log of its backups, owner and key, so listing, restoring and backing up no longer read every manifest.
- A backup under Object Lock is neither deleted nor pruned until its lock ends.
- If the newest manifest may be a damaged one, a restore asks for `--as-of`, and a promotion for `--at-once`.
- Restores from an object store make far fewer requests, and `backup verify` of a long chain takes linear time.
- A store that still holds data in the format of 0.3.0 rewrites it at its first start, before it serves.
- A node's memory budgets add up to 85% of its heap. Most of them are [a little smaller](../docs/operations.md#memory), so a small heap admits fewer large writes at once.

### Added

- **[Transactions](../docs/transactions.md) over any keys:** `MSET`, `DEL`, `MULTI` and `EXEC`, `SF.TXN` with `IFATLEAST`, and Java's `write` and `run`.
- **[`range repair`](../docs/range-repair.md)** brings back the ranges that lost their majority, from the survivors and the backups.
- **[Keys that expire](../docs/expiry.md),** through Redis, Java and `put --ttl`. Also `GETDEL`, `GETSET`, `MSETNX`, `STRLEN`, `APPEND`, `UNLINK`, `TYPE` and `DELIFEQ`.
- **[`import FILE`](../docs/import.md)** loads JSON lines or CSV, all at once or not at all.
- **[Change feeds](../docs/change-feed.md):** `SF.CHANGES`, Java's `changes` and `changes --follow`.
- **[Named users](../docs/security.md#named-users)** with rights on prefixes, and an audit log.
- **[Merged fulls](../docs/merged-fulls.md):** `backup merge`, `schedule create --merge` and `backup worker`. A schedule proves them against the live cluster.
- Reverse scans: `SF.SCAN ... REVERSE`, Java's `Direction.REVERSE` and `scan --reverse`.
- A [Containerfile and a StatefulSet](../docs/kubernetes.md), a Grafana dashboard, and metrics of read latency and errors.
- `get`, `scan` and the new `history` read a collection with `--from URI`, and need no cluster.
- `restore --prefix P --into Q`, and `restore --replace --dry-run`. A replacement counts the keys that it added, changed and deleted.
- `status` names a hot key, a range of rising keys, and a group far over the size limit. It and `node list` show each node's version.
- In the load generator: the kinds `pay` and `charge`, `--ledger`, `--window` and `workload audit`.
- `SF.TXN DEADLINE` and Java's `Write.withDeadline`: after its deadline a write is never applied, and gets `EXPIRED`.
- Java's `snapshot(keys)`, which returns versions with the time of the read.
- `declare-successor`, `range trust`, `backup reindex` and `node start --single-node`.
- For S3: proxies, private authorities, profiles with single sign-on, server-side encryption, and `versions-at`, which reads a versioned bucket as it was.

### Fixed

- **Reads:** a multi-get could return a deleted key, and writes with short timeouts could starve a range's reads. With a heap of 384 MiB, a read of 16 MiB was always refused.
- **Java client:** it crashed under Spring Boot.
- **Members:** one `--join` name could form several clusters. A copy of a disk and its original could both vote. A corrected `--dir` could leave the metadata group without a leader. A bare IPv6 `--advertise` formed a dead cluster. A lease that reached a stopping node stalled its range for a second. `status` did not name a running node that was left out of an upgrade. A range could stay without a leader, with no warning, if a voter restarted just after `node lost`.
- **Placement:** a short stop could put two replicas in one zone, and a damaged replica of an idle range was never mended. Nor was a range whose only sound replica was on a draining node, or whose leader had stopped at a damaged index page. A copy that its sender gave up held back the next for 30 s.
- **Stores:** errors are named for what they are. Stores without batch deletes, keys that may not delete, limits on writes to one name, and shares that cannot sync folders all work.
- **Security:** a proxy's password was logged if `HTTP_PROXY` had no scheme.
- **Restores:** a second `init --restore` could reset an operator's setting.
- **Splits:** with two nodes behind, copies of the left half could erase the right half's last keys, so that one lost disk lost that range. A move just after a split could leave the new range a replica short.
- **Time and identity:** a copy of a disk could answer for its original in a change of timekeepers, and the two could keep separate times across a partition. A node whose old address a peer had taken counted as lost. A node that woke could make a healthy peer give its leases away.
- **Backups and metrics:** one nearly full disk failed an incremental at once. One stall of the metadata leader froze the metrics for up to 15 s.

## 0.6.0

This release only fixes bugs.

### Changed behaviour

- Two replicas must agree on each page of a backup, so a backup reads its data twice, within the same `export.slots`.
- After any refused `WATCH`, the next `EXEC` answers nil. Reads of the past need the range's leaseholder.
- A write expires when nine tenths of its timeout are up, by the clock of the node that gets it. An interrupt does not end the wait for it. The Java client copies a write's arrays, and its `close` waits up to 30 s for writes that have been sent. The writes of a closed Redis connection expire within 20 s, also if their node was frozen.
- A Java client follows a restore only when none of its own nodes answers, and then refuses the old cluster's timestamps with `TOOOLD`. Its listener runs on a thread of its own, and requests that are chained there go to the restored cluster.
- `UnchangedSince` refuses a timestamp in the future with `FUTURE`.
- A node that is stopped first answers the Redis commands that it has started, for up to 3 s. The manual says how to keep Lettuce, ioredis and redis-py from sending commands twice.
- A multi-get across groups shows the state at one timestamp. That takes a second round if a key was written in the last 30 s, and its ranges may have to log an entry, as for a scan.
- Large multi-gets that find no memory for 2 s get `OVERLOADED`, where they filled the heap.
- A replica counts only if it could serve: for `status`, alerts, repairs, `node drain`, `node remove` and changes of factor. A range can show as under-replicated for a moment after an election or a split.
- A zone that reboots while another whole zone is down now waits for that zone, or for `node lost`.
- `init` refuses addresses that a living cluster lists. A restore from a collection that is new to the cluster fails after 30 s without an answer. `restore --replace` is refused unless its prefix fits once more.
- A backup whose files are erased before it has a manifest leaves an empty `manifests/ID.erased`. A take-over leaves two small files for each unfinished backup of the former owner, one of which 0.5.0 calls damaged.
- A follower whose disk stays full for a minute gives up replicas that a majority can spare, and is copied again.
- A catalog's name holds its backup's time, and a full notes whether its cluster's past is sound. 0.5.0 still reads such backups.
- A new schedule follows the collection's backups if their history is retained. With `--incremental` it then starts with no full.
- In a full of an earlier release, a restore of all keys refuses a moment that has no key and is older than the full's start, even if the cluster really was empty.
- A cluster of one node syncs twice for each write, so that it notices the loss of its log's end.
- The log has checkpoints once every node is upgraded. A node that meets damage in the part that the store has flushed serves on, after a restart if it was running, and is rebuilt once the cluster can spare it.
- A node whose disk is found to have been old after its replicas have caught up serves on until their ranges can spare it.
- A split waits for voters that have only just started.
- A scheduled backup begins although a minority of the nodes lacks the share or the key file.
- Two nodes that cannot reach each other give their leases to nodes that both reach. A metadata leader that alone cannot read or write a collection hands the lead on.
- `/readyz` answers 503 while the node's disk hangs. Uploads to hung destinations can hold 14% of the heap.

### Fixed

- **Reads and writes:** lost receipts, missed changes under `WATCH`, and writes that landed after `UNKNOWN`.
- **Files and members:** damaged, copied or old directories no longer harm other nodes or serve old data.
- **Clocks:** a minority of wrong clocks does not set cluster time.
- **Backups:** gaps in schedules, and deletions of backups that others needed.
- **Restores:** an unreadable old manifest no longer stops listings, restores or pruning.
- **Stalls:** large values, queued replies and idle connections no longer stall a range or fill the heap.
- **Security:** an expired certificate cannot resume a TLS session, and a node's files are closed to other users.

[The journal](bugs) has each bug.

## 0.5.0

### Changed behaviour

- A node that stays three times as slow as the others gives up to half of its leases away, and earns them back over some minutes.
- A node that comes back catches up at a pace that spares requests, unless a range needs it for a majority. Under load that can take as long as it was away.
- On machines of over 32 GiB, the default `--memory` is no longer held to 4 GiB: it is an eighth of the machine, up to half of the heap. Pass `--memory 4GiB` to keep the old size.
- Backups go on beside `restore --replace`, once every node is upgraded, and every moment during one can be restored. Earlier releases still refuse those moments, and their `backup verify` wrongly reports the next incremental as damaged.
- `backup create` waits out an outage at its start, unless the collection is new to the cluster.
- `--keep` reads back all of the full that replaces old backups, and continuous backup all that replaces its rounds. The nodes share that, in the background. Expect each full to be downloaded once, and old backups to go some hours later.
- Backups take less CPU, and for that can be 2% larger. Uploads to S3 are paced, and are checked with CRC-32C in place of MD5 where the store confirms that.
- Restores and copies of replicas take less CPU and disturb requests less. Placement no longer moves ranges because a restore is filling them.

### Added

- On Linux, gets and conditional writes read the disk through asynchronous I/O, for about half the CPU.
- A restore gives the keys the ranges that their source had, if its full backup is of this version.
- Reports of `workload run` time `write_requests` apart from the get that a `conditional` sends first.
- The Java client runs on Java 21, and its jar holds no code of the server.

### Fixed

- **Backups:** a backup by 0.4.0 could lack the rest of a range and still be called complete. Pruning read back only a sample. Deleting a backup raced with publishing one.
- **Restores:** a standby could stall after a change of key, or open without the newest backups.
- **Ranges:** a range could stay without a leader after a node was lost, and a returning node got its leases too soon.
- **Disks:** a file that could not be read stopped its node at every start.

## 0.4.0

### Changed behaviour

- Once every node is upgraded, writes are stamped in order. In exchange, a minority's writes slow down in a partition, and writes can wait after a restart of most nodes: see [clocks](../docs/operations.md#clocks).
- Clusters of under 16 nodes move some replicas after the upgrade, so that no two nodes share most of their ranges.
- A node keeps a `ballast` file of up to 256 MiB in its directory. A write to full nodes is refused at once.
- A node that runs out of memory exits with status 1. `/readyz` also answers 503 while replicas wait for a missing peer.
- Under many connections a node takes 30% less CPU. Its median read then takes 0.3 ms longer, and its median write 1.3 ms.
- Replicas are copied as files, so a rebuilt node writes its data once.
- One governor paces exports, restores, copies, compactions and the comparison of replicas. It gives way to slow reads as well as slow writes.
- A running or scheduled job waits when its destination refuses the credentials, and `status` warns of it. It also warns when `--keep` frees nothing in a versioned bucket.
- Garbage that is scattered, and under a quarter of a store, is [collected](../docs/storage.md#garbage-collection) daily, so `collected_versions` can rise in steps.
- `backup verify` reads a scheduled collection about twice, as it compares each full with the chain that runs past it.

### Added

- `schedule create --continuous` [saves every change within seconds](../docs/backup-and-restore.md#continuous-backup).
- `restore URI --follow` keeps a standby, and `job promote` opens it.
- `init --restore URI` forms a cluster that serves nothing until it holds the data. Settings come back, and schedules come back paused.
- `restore URI --prefix P --as-of T --replace` rolls live keys back, all at once.
- `--rate` and `--deadline`, on `backup create` and `schedule create`. `status` warns early of a deadline that will be missed.
- `--fingerprint`, on both of those, records the cluster's own fingerprint for `backup verify` to compare with.
- `backup delete`, `backup change-key`, `schedule pause` and `schedule resume`.
- `backup list` shows the restorable periods, and `verify` names gaps and data without a manifest. `status` and an alert say when a cluster has stopped being backed up.
- `node lost ID` ends a wait that only an operator can end. `status`, `/readyz` and the alert `StillframeWaitingForPeer` show such a wait.
- Nodes take up renewed certificates without a restart, and `Tls.reload()` does so in a client. `status`, a metric and an alert warn 30 days before one expires.
- Metrics for [each stage of a write](../docs/monitoring.md#why-is-write-p99-high), the memory budgets, the clock's uncertainty, and the lag of continuous backups and standbys.
- `workload run --payments` sends a mix in which half of the writes depend on what is stored.
- The archive holds the journal and the examples' sources.

### Fixed

- **Wrong results:** a backup could hold a write without an earlier one, a suspended leader could serve stale reads, and a brief jump of the wall clocks moved cluster time for good.
- **Lost backups:** an unmounted share gave a complete backup with files missing, and `--keep` could delete the last good backup.
- **Outages:** a rebooted replica never rejoined beside a dead machine, and large requests or compactions could fill a node's heap or disk.
- **Jobs:** a slow or hung destination ran nodes out of memory or failed a backup for good, and one damaged manifest stopped a collection.
- **Speed:** reads took seconds once a node's data outgrew its memory. A get now costs one read from the disk.

## 0.3.0

Fixed:

- With 100,000 ranges, a job could hold up splits for seconds, and a request could wait as long for a range that had moved.
- A node could corrupt its native heap and crash, at its start or in a restore, by mixing RocksDB's copy of zstd with its own.
- Several refusals gave the wrong advice, such as to take a full backup when an incremental could be run again.
- The systemd unit restarted a removed node for ever, and its private `/tmp` lost crash reports and any backup made there. Install the new unit. A removed node now exits with status 3.
- `init` accepted nodes that all advertised one address, and an archive unpacked over another ran a mix of both.
- A graceful restart could stall writes for most of a second if a merge or a lease move met the node as it stopped or came back.
- A leader that could send but not hear took two seconds to be replaced.
- An overload, such as a zone's loss, could outlast its cause, because clients checked on the leader of every late request. Upgrade Java clients too.

Changed:

- `backup verify`, `backup dump`, `fingerprint` and `workload check` make up to 64 requests to a collection at once.
- Nodes send each other fewer packets when a round trip takes over 3 ms.
- `workload reshape` times splits, merges and lease moves.
- Commands start three times faster with TLS.
- Expired history is [collected](../docs/storage.md#garbage-collection) only once that frees enough, the disk is nearly full, or a day has passed, so a shorter retention no longer rewrites unchanged data.
- Background work steps aside while requests queue, and a node that serves no scans merges its files less often.
- `bin/package` writes the Java client as a Maven repository, `dist/maven`.
- Exports need less CPU and share their work more evenly among nodes. `export.page-size` is now 4MiB by default.
- The adaptive throttle makes up for time that a backup has lost, and each node logs what its exports waited for.
- A restore is faster, and gives way to writes of other keys (`restore.throttle`).
- Backups go on beside a restore of a prefix. Such a backup has format 2, and older versions refuse its collection.
- Requests that a node cannot keep up with [wait in the client](../docs/java-client.md#overload). Once they have waited for a quarter of the timeout, they fail with `OVERLOADED`.

## 0.2.0

Fixed:

- A disk rolled back in place, as from a volume snapshot, or an old copy that predated a whole range, could lose acknowledged writes.
- A drain could wait for up to an hour, and in rare cases a range never elected a working leader after losing a replica.
- A node's first backup, and a request of very many keys, stalled its other requests.
- `workload split` and restores spread their ranges unevenly on a network with some delay.
- A very large job needed gigabytes of heap on the metadata leader, and a node kept a record of each range that was merged away.

Changed:

- Restores, scans, multi-gets, reads of the past and the Redis protocol are faster, and writes have a shorter tail at high load.
- In a Redis pipeline, a read that waits between two writes of its key fails, safely to retry, if the later write fails.
- The adaptive throttle's floor counts bytes saved, not scanned.
- A restarted node gets its leases back a few at a time, and an overloaded one sheds leases before replicas.
- A Java client that starts under load fetches its routes sooner.
- A node uses less memory outside its heap.

## 0.1.0

The first version.

- A sharded, replicated, multi-version key-value store, with linearizable reads, reads of the past, scans, conditional writes and atomic writes within a `{tag}` group.
- Ranges split, merge, move and heal by themselves.
- Full and incremental backups to a directory or S3 under traffic: throttled, resumable, scheduled and optionally encrypted. Restores to any covered moment, whole or by prefix.
- A Java client, the Redis protocol, and the `stillframe` command with a load generator.
- Mutual TLS with read, write and admin roles.
- Prometheus metrics, health checks and a web console.
