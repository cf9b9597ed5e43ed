# Serving during a restore

**The problem.** Without a standby, a lost cluster was down for as long as its restore took. `init --restore --online` opens the cluster first and loads it afterwards.
[The runbook](../docs/disaster-recovery.md#serving-during-the-restore) says what an operator sees, and [the architecture](../docs/architecture.md#online-restores) has the four rules.

## Decisions

| Question | Chosen | Why not otherwise |
|---|---|---|
| What is a restored row's timestamp? | The cluster's birth, which is fixed before it opens | With the time of its arrival, a snapshot, a watch, a feed and an incremental would each see a change that nobody made, and would each need a rule |
| What is closed? | Spans in the range's state, beside its fences | Whole ranges would keep a key waiting for hundreds of megabytes. A fence is lifted by an entry of its own, after its rows, so a second loader could write a row again that a client has deleted meanwhile |
| Are writes to closed keys taken blindly? | No. They wait as reads do | It would help only a plain put. A delete's marker would have to outlive the load, and every reader would have to tell "no version" from "not loaded" |
| When does it open? | On its one first range, before any catalog is read | Planning the ranges reads every catalog, which grows with the data. A piece needs only one path through each |
| Who fetches a key? | The leaseholder that was asked | Through the job it would take two more hops, and stop with a pause or with the metadata group's leader |
| Do the lanes skip what is open already? | No. The entry leaves those rows out | The job's totals stay exact, so they still prove that every row was read. A parcel is then taken in slices |
| Which ranges go first? | Leaseholders tell the voters a sample of the keys that were asked for | The coordinator would have to take work back from nodes. A lane gives way only to eight times its own demand, so that even traffic does not make it hop |
| What ends the job? | Only the last row | A cancel or a failure would have to erase clients' writes or leave keys closed for good. So the hold on the collection is required, and a damaged file closes only its own keys |

The rows come *beneath* the seal, which until now promised that nothing changes before it. That is why the prototype's audit rebuilt healthy replicas. One guard, where all sealed
data is read, now refuses whatever could lack such a row. Incrementals begin after the birth, so they pass.

The throttle that gives way to traffic would stretch the load to hours, since the traffic is what waits for it. An online load has its own, which obeys only a `restore.rate`.
The source's `restore.*` settings are inherited once the load has ended.

A chain is usually probed for missing files before it is chosen. That is a listing of every file, so only backups of up to 5,000 files are probed here. Damage in a larger one is gone round when it is met.

## Measured

`bench/drill online`: three new nodes of three cores each, on a shared VM, and a bucket that takes 30 ms. The chain is encrypted, and has a full of 1.4 GB and 24 incrementals.
Each row is one run. Times to the first answer count from the start of the command, which includes forming the cluster.

| Restore | First write | Job | Reads of closed keys: count, median, worst |
|---|---|---|---|
| Offline, twice | 10.7 s | 8.3 and 8.4 s | |
| Online, 2 random reads a second | 6.7 s | 11.7 s | 13, 0.25 s, 0.76 s |
| Online, 10 a second | 6.5 s | 10.9 s | 44, 0.26 s, 1.36 s |
| The same, with pieces a third as large (not kept) | 7.3 s | 14.0 s | 55, 0.21 s, 1.11 s |
| A made-up full whose catalog has 2.5 million sections, 5 a second | 4.6 s | Stopped while it read the catalog | 100, 0.09 s, 0.21 s |

**Two aims are missed at this size.** The job takes 30 to 40% longer than offline, where the aim was 15%. One second of that is fixed: every node opens the backups before the cluster does.
The loading itself took 1.3 to 2.3 s longer. The pieces' CPU is part of it, and perhaps the entry that a lane awaits after each parcel, to open the keys before it. Whether that
grows with the size is not known. With all nodes on four busy cores and one read a second, both jobs took 28 s and the same CPU.

And beside the load, the worst read took more than the second that was the aim for p99. Where pieces were timed, the slow ones came in the load's first seconds, while all lanes opened at once on cold nodes.

The first figures were worse, since the stand-in for the bucket was one Python process that answered 250 requests a second.

The scenario `online` passed 650 seeds. It caught each of four planted errors, in 10 to 50% of its seeds.

## Found on the way

| Defect | Found by |
|---|---|
| `Wants` forgot old requests while it walked them, which crashed a node. A simulated step takes no time, so nothing ever grew old within one | The first run on real processes |
| A lane swallowed that exception, and stood still with nothing in `status` | The same run |
| A late call of a restore that had been cancelled before it opened could have a node supply keys of *that* restore's time. A node now loads no piece until the leader has confirmed the source | Reading the code |

## Left open

- A load of 20 GB or more has not been timed.
- A damaged file without a copy keeps the job running, and so holds back fulls. There is no command that gives its keys up.
- While a voter is down, rows go through the log, as in any restore, which is several times slower.
- Nothing has run against a real bucket, or on more than three real nodes.

## The four rules

| Rule | Why |
|---|---|
| Every restored row is stamped with the birth, whenever it arrives | Loading changes no state. So snapshots, conditions, feeds and incrementals need no rules of their own |
| One entry writes those of its rows that are still unloaded, and opens their span for good | The job's lanes and the loads on demand may overlap, and no row comes back after a delete |
| A request for such a key waits at the leaseholder, unlogged, and is then sent back to begin again | It holds nothing meanwhile. A transaction's prepare is refused at once |
| A reader of sealed data is refused if it could lack such a row | Otherwise the audit would find replicas that differ, and a full would lack keys |
