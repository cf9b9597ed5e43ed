# Checking the one order

## The problem

Version 0.6.0 passed 100,000 seeds and every fault run, although its reads and writes [fitted no one order](one-order.md).
Both checkers had been written around what it did:

| Checker | What it let pass |
|---|---|
| Both | A read was held only to what had been shown of its own keys |
| Simulator | A multi-get's absent keys were left out of the test for one snapshot. A failed increment showed nothing. Any watch of an absent key could fail after 2 s, whatever the retention |
| Fault test | A multi-get could be "of one instant" without having one timestamp. Reads of the past and failed transactions showed nothing, and `EXEC` could answer nil for no reason. A delete during a `WATCH` went unnoticed |

## The choice

Backups hold beginnings of the order, so writes must be in the order of their timestamps. That leaves only the reads to place.
A request's *floor* is the latest place of any request that ended before it began. A write must lie above its floor, and a read
takes the earliest place from its floor on that explains its answer. An earlier place never hurts a later request, so one pass decides.

| Option | Verdict |
|---|---|
| One pass with floors | Chosen. A failure names the request, and the earlier one that it contradicts |
| A search, as Knossos or Porcupine make | Not built for real records: it cannot be split by key, and a run has a million requests. A small one is the reference in `faults/tests/test_one_order.py`, where both must agree on 1,500 random histories |
| Cycles in a graph of dependencies, as Elle finds | Not built. A read of an absent key fits many versions, so it gives no edges without a choice, and making that choice is the pass above |

The two checkers share that argument and no code. One model wrote both, from the promise, before the fix existed.

Two things are still allowed, because the manual promises no more. The watch of an absent key fails once it is older than the
retention. And in a rolling upgrade, requests that 0.6.0 may have served are held only to their own keys.

## What they catch

| Build | Simulator | Fault test, 3 nodes, 60 s of kills and freezes |
|---|---|---|
| 0.6.0 | 21 of the first 60 seeds fail | 14 of 18,246 reads have no place |
| A prototype of the fix | All of 300 seeds pass | Not run |

## The deleted key

The old checker would have caught [a multi-get that brings back a deleted key](bugs/multi-get-brings-back-a-deleted-key.md), but no seed made one.

- **Fresh clients and short retentions were not enough.** None of 150 seeds did it.
- **Nor was a plot beside the other faults.** It waited for a leaseholder to collect a delete, and in six of seven seeds that never
  happened: some backup nearly always holds the GC threshold. So the simulator tests GC less than its 2 s retentions suggest.
- **A wrong guess.** The plot first read through a new client. That spent the moment looking up routes.

`DeletionPlot` now plays before the users start. On 0.6.0's read path it brought the key back in 23 of 24 plays.
