# The change feed

## The problem

A trial of 0.6.0 as a payments team would use it could not feed a warehouse. Polling with scans found 7,199 of 14,473 changes,
and none of 2,065 deletes. The target was every version once, on any node, within 2 s at Larkspur's load for each node.

## Options

| Way | Outcome |
|---|---|
| Push each applied write to subscribers | Reasoned. It lags least, but adds work to the store writer, needs a buffer for each consumer, and still needs a scan to catch up |
| Tail continuous backup's rounds | Reasoned. No new server code, but their lag is already near 2 s, and a consumer would need the bucket and its key |
| **Consumers pull incremental exports** | Chosen. Seals already say when a time is final, also beside transactions, and a node keeps nothing |

Within that:

- **The cursor is a frontier, not one window.** With one window, a restore of one prefix would stop every key's changes for hours. The
  frontier gives each stretch of keys its own time. It also covers a page that ends among one key's versions, as a stretch of one key.
- **A restore that was given up is left out,** although incrementals hold its rows and the deletes that undo them. A warehouse should not see payments
  that no client could ever read. Lifted fences stay in a range's state, so they say which versions those are.
- **A pass goes up to the present, however far behind it starts.** Narrower windows would move `resolved` sooner, but old runs cover
  long periods, and each window would scan them again.
- **One call to each leaseholder, for all its ranges of a page.** With a call and a seal for each range in turn, 700 ranges would take some 3 s a pass. That was reasoned.
  Leaseholders are read because only they know that a range is quiet without logging a seal.
- **The client does the waiting,** also inside the Redis gateway. A call that waited in the node would hold the budget that backups' calls need.
- **No named feeds that protect history.** A forgotten one would fill the disks. `history.retention` is the one limit.

## Measurements

`bench/feed-lag`: three nodes of three cores with heaps of 1 GiB, 700 ranges, 57,600 operations a second, and one `changes --follow` of all keys.
The cores were the run's own, but the machine and its disk were busy. The lag is the age of `resolved` just before it moves.

| Run | Median lag | Worst lag | Nodes' cores | p99 of gets and puts |
|---|--:|--:|--:|--:|
| Payments mix, without a feed | | | 5.64 | 11.1 and 25.9 ms |
| The same cluster, with one | 0.41 s | 0.67 s | 5.95 | 11.4 and 23.9 ms |
| Another run, with one | 0.40 s | 0.58 s | 6.09 | 9.4 and 21.2 ms |
| First version, ledger mix, two runs | 21 and 25 s | 24 and 33 s | 7.0 and 8.3 | 0.3 to 8.7 s |

The ledger mix overloaded these nine cores even without a feed, so the last row compares with no other. It did show a weakness. Each round of calls took
about 150 ms there and brought only 2,000 versions, because a node stopped after *scanning* its third of a 2 MiB page, and a page ends where the first node stops.
Now a node takes more turns in the export queue until it has *found* its part, that part is twice an even one, and pages have up to 4 MiB. These changes were not measured one by one.

## Checks

The simulator's `feed` scenario compares each feed with all that the replicas applied. It found two faults before the feed was released:

- A damaged segment reached the consumer as `ERR`, which nobody retries.
- With pages of 1 KiB, a page that began among a key's versions spent its bytes on passing the older ones, and gave one version. It now seeks past them.

`feed-skips-rest-of-key` and `feed-reads-behind-fence` are planted.

## Left open

A pass costs a route for each range of its span, and each call looks through all of a node's leases, even when nothing changes. Continuous backup's survey avoids
the first for a feed of all keys. No feed has run on more than three real nodes.

## The exact rules in 0.8.0

- **A feed hides no lost write.** After `range repair`, a consumer may have writes that the cluster has lost. So a
  feed that is inside a repaired span's window, or before its `history_from`, gets `TOOOLD` too. So does one that is started after the
  repair from a timestamp before it, and one that has yet to pass a restore or an import that the repair took from backups.
  That holds whatever the clocks showed, for cursors and for bare timestamps.
  A cursor of 0.7.0 does not say which repairs it has met. So it gets `TOOOLD` if any of its keys was ever repaired.
- **A feed does not go on in another cluster.** One that was restored from backups refuses the former cluster's cursors and timestamps, and gives
  `TOOOLD` to every feed from before its restore ended. After a restore of a prefix from another cluster, that holds for the feeds that
  include it, also running ones, unless `--into` renamed it. Only that prefix needs a new scan: feeds of the other keys can start from the last `resolved`.
- **A consumer that is slow or gone costs the cluster nothing.** Nodes keep no history for it.

Restored and imported keys come as ordinary versions, once their job has opened the keys. Until then the other keys' changes keep
coming, but `resolved` stands still. In Java, `awaitsRestore` on the page says so. A long job holds history for them, unless a disk is nearly full or it outlasts `history.max-hold`.
A feed that starts from a time in the middle of a job gets `TOOOLD` once the job is complete. A scan's timestamp is never such a time.
A standby's keys are closed, so it has no changes to give until it is promoted. Then scan it, and start a feed.

A job that fails or is cancelled shows nothing in a feed, and its keys keep their versions.
