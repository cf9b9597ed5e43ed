# The native protocol and the client

## The problem

A client must reach each range's leader directly, keep thousands of writes in flight, survive a failover in under 2 s without an error, and never have a write applied twice. The same code must run in the simulator. Three 3-core nodes aim at 350,000 operations/s, which leaves about 25 µs of CPU for each, so transport cost matters.

## Frames of our own

One port carries length-prefixed frames: binary data requests, JSON control calls, and opaque peer frames. gRPC was not built. The design's earlier measurement had a hand-written parser at 5.6 times its rate, and its threads and timers could not run in the simulator. JSON replaced the planned Protocol Buffers for control calls, by reasoning only: they are rare, and one record then serves the wire, the metadata rows and `--json`.

A peer link declares itself in its hello, so its frames need no header and are not copied to add one. Senders on any thread add to a queue, and the connection's loop packs what has gathered into one write.

Measured with a throw-away program against a server that only answers: 78% reads, 256-byte values, 100 ranges, loopback, each process pinned to 3 cores of a shared 32-core EPYC at a load average of about 20. Each row is one 5 s run, and CPU is the whole process's.

| Client loops | In flight | TLS | Operations/s | Client CPU, µs each | Server CPU, µs each |
|---|---|---|---|---|---|
| 1 | 64 | no | 203,000 | 3.5 | 2.2 |
| 1 | 1,024 | no | 399,000 | 2.6 | 0.9 |
| 1 | 1,024 | yes | 368,000 | 3.1 | 1.1 |
| 2 | 1,024 | no | 767,000 | 2.3 | 0.8 |
| 2 | 1,024 | yes | 699,000 | 2.7 | 1.0 |

The last two rows had the heap touched in advance; with that, one loop reached 441,000. So one loop misses the goal of 500,000 a process, and two pass it. The profile showed no single cost worth removing. Spreading one client over several loops was not built, since the order of writes and the highest timestamp seen would then need locks.

## Finding the leader

The plain way is for each late request to time out and try another node. Its cost grows with the backlog, and a slow leader gets every request twice just when it can least afford that. This was reasoned, not built.

Instead, late requests stay where they are, and one search for each range asks every member for the time, which only a leaseholder answers. A request is sent again only when another node leads or the connection is lost. Pings alone would not do: a leader with a stuck disk answers them. In the simulator, a leader that takes 8 s or pauses for 3 s gets 200 attempts for 200 writes.

On three real nodes, with about 8,500 pipelined increments a second on one key, the slowest write took 1,139 ms when the leader was frozen and 1,069 ms when it was killed. There were no errors, and every sum was right (one run each).

## Order on a hot key

Sending one write of a key at a time would cap the key at one write for each replication round. So all go at once, each naming the one before it, and one refusal dooms all behind it. Two rules contain that. Each was measured in the simulator by removing it:

| Rule | Case, 5,000 writes | Attempts with it | Without |
|---|---|---|---|
| The first in line retries alone | The leader refuses for 1 s | under 10,100 | 13,840 |
| New writes are not sent behind doomed ones | One refusal in a steady stream | under 5,500 | 6,020 |

A write refused for its issue time keeps its sequence number. Giving it a new one was considered, but then it would sort after the writes that follow it, and a late copy could land behind them.

## Wrong guesses

- The issue time first came from the clock of the connection in use, so that one node's bad clock could not affect writes to the others. The whole-cluster simulator showed the flaw: a connection opened before the cluster formed had heard no real time, so a write that met a leader change was already expired and ended as `UNKNOWN`. Now the client uses the highest clock heard anywhere, and a connection falls back to its own node's only after that node answers `FUTURE`.
- All connections first shared one budget for unsent bytes. On rereading, a frozen peer could have filled it and stopped replication to healthy ones. Only accepted connections share it now.
- Netty 4.2 by default runs queued tasks for up to 1 s before it looks at timers and sockets again. That is a whole lease, so our loops set 1 ms.
