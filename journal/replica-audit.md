# Comparing replicas

**Problem.** Checksums on blocks and log records find damage only in what is read, and never find a replica that a bug
or bad memory made different. Something has to read cold keys, and compare them across nodes.

## Options

These were reasoned about, not measured.

| Option | Why not, or why |
|---|---|
| A log entry that makes each replica hash its whole range at that index | It pins a snapshot for as long as 512 MiB take to read slowly |
| A running hash of applied entries | It is nearly free, but proves only that the logs were equal, and reads nothing from the disk |
| Hash one page as of a sealed timestamp on every voter | Chosen. It holds nothing between pages, and its position is a key, so splits and merges need no handling |

It compares each key's newest version. Older versions are left out, since nodes collect them at different moments and
they are gone within hours. The metadata group's rows and clients' receipts are not compared either.

Later fixes added [a comparison after the upgrade and a safer repair](bugs/restart-drops-a-receipt-and-a-retry-applies-twice.md),
and [a second replica's word on each page of a backup](bugs/backup-from-a-replica-that-differs-is-complete.md).

## What the first version got wrong

- It read through the export queue. A low `export.rate` or a hung job then stopped it, and its pages counted as exports
  for the adaptive throttle. It now has one low-priority thread and a rate of its own.
- The export queue also catches every exception, so a damaged block made the comparison skip that page for ever, in
  silence. Damage now stops the node, as it does under a client's read.
- It began at the first key after each restart, though one walk can take weeks.

## Damage that background work meets

In 0.3.0 an export that met damage only moved to another replica, and the damage stayed until the comparison came by,
which can take weeks. The obvious cure is to stop the node, as a request's read does. But a backup reads all nodes at
once, so two holders of a range would set their data aside in the same minute, and the range would lose its majority to
two bad blocks in different places. A copy had that flaw already: rebuilding one node read its peers in full, and the
first bad block there stopped a second holder.

| Option (reasoned, not measured) | Why not, or why |
|---|---|
| Stop the node | Loses majorities, as above |
| Copy only the replica that has the bad block | Far cheaper than 2 TB. But the block stays in its file, which other ranges share, until a compaction reads it and stops the node after all, at a moment that nobody chose |
| Rebuild the node, when the metadata leader says so | Chosen. `DamagedNodes` gives turns in the order of the reports, each only while no range is under-replicated. It needs no lock: the node before stays first until it counts as gone, and then its ranges count as short |

Since 0.6.0 that holds only for RocksDB's files. A bad block in a segment
[costs just its replicas](bugs/two-bad-blocks-stop-the-whole-cluster.md), and compactions go around it.

Until its turn the node serves on, and a leader whose copy meets damage hands that range's lease to another replica. A
range with fewer than three voters never gives its node a turn, since that would be a loss and not a repair.

## Reads that the disk refuses

A bad sector gives `EIO`, not a wrong checksum. In 0.4.0 that halted the node and left no note, so it halted again at the next read
of that place, or at each start if the file was the log or one of RocksDB's.

| Option (reasoned) | Why not, or why |
|---|---|
| Call every failed read damage | A shared volume that is away for a moment fails reads on all of a range's nodes, and all would set their data aside |
| Tell the cases apart by `errno` | Both give `EIO`, and Java and RocksDB pass on only its text |
| Read again at once, and then leave the note | If each call blocks until a timeout, an outage can fail both reads and end in time for the note |
| Note the file, and read all of it at the next start | Chosen. It is damage if the disk took a write, refused the read, and took another write. A file that does not open proves nothing |

Background work reads the file again at once and does not halt. It can be fooled by an outage, but the node is then rebuilt only
in its turn, which loses nothing.

The tests get a real `EIO` from a link to `/proc/self/mem`. With a preloaded library that failed reads of one node's log, and then of
its RocksDB tables, a real three-node cluster halted that node once, rebuilt it at the next start, and kept its fingerprint. The
library could not reach segments, whose reads call libc directly; `LatentDamageTest` covers those.

## Broken invariants

About sixty handlers of futures took any exception for a failure to retry. Teaching each of them the difference would
last until the next one was written. So `Invariants` now stops the process itself, through the environment that runs the
thread, before it throws.

## Which backups a wrong replica fed

| Option | Why not, or why |
|---|---|
| Keep each job's pieces and their nodes in the metadata group | 14,000 spans for each of 500 jobs, in every metadata replica's heap |
| Name every backup in which the node took part | In a large cluster that is every backup |
| Each node remembers when exports read each replica (`ExportTrail`) | Chosen. It is in memory, so after a restart all earlier backups are named. It may name too many, and never too few |

## Evidence

`ReplicaAuditTest` changes one store behind its log's back, on the leader and on each follower. `LatentDamageTest`
flips a byte of a real file that no client reads. In the simulator the
comparison always runs, and any difference that it reports fails the seed. Discarding a replica at a random moment is
one of the simulator's faults: 400 seeds with 1,114 of them passed.

## Its cost when idle

Three nodes with 4,000 small ranges each, on a machine with a load average of 67 to 140, in windows of 20 s. With one
step a second a node used 7.4% and then 6.0% of a core; with one step in 16 s, 6.8% and 4.9%. That is too much of the 5%
that an idle node may use, so a step is now charged as a whole page, which makes it one in 4 s by default. That should
cost about a quarter of a percent (calculated, not measured again).
