# The order of an export's waits

**Problem.** An export must be throttled, and it must read a state that can no longer change. If it waits for its turn
while it holds whatever keeps that state still, a split queues behind it and every write behind the split. This was
Larkspur's incident. CockroachDB had the same one: its export limiter sat inside evaluation, under latches, until June
2021 (cockroachdb/cockroach#66338).

## What others do

This is from their published sources and issues. We ran neither.

- **CockroachDB** now passes node admission and the store's export limiter first. It then takes read latches, checks
  the lease, pins a snapshot, checks the GC threshold, records the read in its timestamp cache, and drops the latches
  before it scans. Later writes are pushed above the cached read. The order is kept by convention: an audit after the
  fix found uploads under latches too (#66486).
- **TiKV** keeps one highest read timestamp for each node. A backup raises it, checks the in-memory locks, takes a
  snapshot and scans, so later commits land above. Its throttle is the size of the backup thread pool. After a leader
  change or a merge the timestamp has to be refreshed before some writes are accepted.

## Options

These were reasoned about, not built.

1. Latches with the limiter in front, as in CockroachDB. It works, but each new wait is a chance to get it wrong again.
2. A highest read timestamp, as in TiKV. It has no latches, but the timestamp lives only in the leader's memory.
3. Seals. Timestamps rise in log order, so a replica that has applied an entry at or after T can never change below T.
   An idle range pays one empty entry for each backup.

We chose seals, because the export then has nothing to hold, and followers can do the work.

## The order, and what enforces it

Wait until sealed; wait for a slot and bytes; open a snapshot, read one page and close it; compress; upload.

- `Admission.submit` takes the page's work as an argument, and runs it on a worker with a `Permit` that dies when the
  work returns. We first meant to hand permits to callers. Then a caller could keep one, or forget to give it back.
- Only the control loop may submit. Snapshots are open only on workers, and ranges are held only on the range loop, so
  one thread check covers both mistakes.
- `ArchitectureTest` fails the build if anything but `Permit` calls `SealedData.read`, if backup code touches `Store`,
  or if code outside the export packages mentions the queue.
- Uploads hold no slot. With a slot, one hung destination would stop every other job's exports as well. Their memory
  is bounded for each job instead.

## Evidence

`IncidentTest` runs whole nodes in the simulator, with 1,100 ranges and at least 300 exports queued on a node. The
exports are stopped by hung page threads, by the rate, or by a hung destination. Splits, writes to every range and
lease moves must all complete. To see it fail, we once made a seal hold its range against splits until the page had
been read. The case with every slot blocked then failed, with the split unanswered.

On real processes, `bench/big-range` backed up one range of 507 MiB on nodes with 256 MiB heaps, while it was written
and split into 16. The backup's fingerprint equalled the cluster's.

## A wrong guess

The black-box incident check first showed a write p99 of 94 to 217 ms, on a machine with a load average near 50. We
suspected the export queue. The slow writes were all in the first second, and were the same with no backup at all:
the gateways' clients were cold, and each fetched 1,250 routes at once. Once warm, the p99 was 23.5 ms with the queue
full and 25.8 ms with no backup, both while splitting and moving leases.
