# Taking the simulator to where the bugs were

## The problem

The simulator found nine of the 225 bugs before 0.6.0. Many of the others needed something that no seed had: a damaged
segment, a large value, the Redis gateway, or nodes of two releases. Seeds had to gain all four and stay about as fast.

## The gateway

| Option | Verdict |
|---|---|
| Call its sessions and sequencer directly | Not built. It leaves out the parser, the queue of replies and what a close does |
| Netty's `EmbeddedChannel` | Not built. It runs its loop's tasks inside a write, which no socket does |
| A channel and an event loop over the simulated ones | Chosen. The product changed in one line, to take a connection's clock from its loop |

Most Redis replies carry no timestamp. Values are unique, so the checker finds it from the version that the write made.
A plain `DEL` could be taken for another delete, so users send it after a `GET`, in one transaction.

## The previous release

A node that only reports 0.6.0 understands everything, so a feature that skips the gate would pass.

| Option | Verdict |
|---|---|
| Run 0.6.0's classes in a second class loader | Not built. Tests would need that build, and an adapter for each interface that has changed since |
| List 0.6.0's record types, and walk each decoded message | Not built. Renaming a type would look like a new format |
| Describe 0.6.0's bytes, and check what reaches such a node | Chosen. It is about 90 lines, and shares no codec with the product |

The description was wrong once. Its file names came from the manual, which leaves out a running backup's `.pieces`.
The first new thing that it stopped was harmless: `AskLag` expects 0.6.0's refusal. Such calls are listed in `Wiretap`, which has
the node refuse them as 0.6.0 would, so seeds now run that path.

## What the seeds catch

| Planted bug | Scenario | Seeds that failed |
|---|---|--:|
| `segment-is-not-verified` | `redis`, where half the seeds damage segments, as in `cluster` | 3 of 12 |
| `lease-returns-to-damage`, which was [a real bug](bugs/lease-returns-to-a-damaged-replica.md) | `cluster` | 2 of 150 |
| `large-row-stays-packed` | `large` | 3 of 3 |
| `backup-block-fits-only-the-value` | `large` | 3 of 3 |
| `pipelined-read-overtakes-a-write` | `redis` | 11 of 12 |
| `gateway-read-passes-a-write-in-flight` | `redis` | 4 of 100 |
| `new-entries-before-the-gate` | `upgrade` | 8 of 8 |
| `gate-opens-too-early` | `upgrade` | 8 of 8 |

The gateway's read passed the first 12 seeds. Redis users then began to read as soon as another user had an answer, and the table
has the figure after that. The backup's block passed at first too, since the patch changed a constant that was compiled into other classes.

## Cost

On a very busy machine, 300 `cluster` seeds took 1.43 CPU-seconds each before, and 500 took 1.47 after. Those were different builds at
different times, so the comparison is rough. Redis users replace Java ones, and only one seed in 25 has large values.
