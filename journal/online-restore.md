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

## Found on the way

| Defect | Found by |
|---|---|
| `Wants` forgot old requests while it walked them, which crashed a node. A simulated step takes no time, so nothing ever grew old within one | The first run on real processes |
| A lane swallowed that exception, and stood still with nothing in `status` | The same run |
| A late call of a restore that had been cancelled before it opened could have a node supply keys of *that* restore's time. A node now loads no piece until the leader has confirmed the source | Reading the code |

## Left open

- A damaged file without a copy keeps the job running, and so holds back fulls. There is no command that gives its keys up.
- While a voter is down, rows go through the log, as in any restore, which is several times slower.
- Nothing has run against a real bucket, or on more than three real nodes.
