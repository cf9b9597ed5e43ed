# Transactions that a reconnecting library cuts

0.8.1 [changed how long it remembers, and whom it guards](remembering-ended-transactions.md).

## The problem

Lettuce, ioredis and node-redis replace a broken connection silently, and go on. On real processes of 0.7.1, ioredis ran `EXEC` without its `WATCH`, and a balance of 150 became 90.
Lettuce sent the second half of a transfer outside its `MULTI`, and 200 became 260.

[We had called that unfixable](bugs/redis-libraries-resend-after-a-reconnect.md), since the second connection greets exactly as a new program does. That rules out serving both rightly,
but not refusing both. The aim was the lightest design that refuses only after such a library's transaction may have been cut, and adds no round trip to other requests.

## What a cut is

| The old connection | The new one sends | What shows it |
|---|---|---|
| Had a `WATCH` | `MULTI` to `EXEC` | Nothing. The watch must be inherited, or the `EXEC` refused |
| Had an open `MULTI` | Plain writes, and then a stray `EXEC` | Nothing, until it is too late |
| Had sent `EXEC`, whose reply was lost | The transaction again, without its `WATCH`, or its tail | The same words |

The first design ended a transaction at its `EXEC`, and so missed the third row. Yet a busy transaction spends most of its time waiting for that reply. It also decides the
refusal's code: the first copy may have committed, so nil or `EXECABORT` would make a careful program pay twice. The refusal is `UNKNOWN`.

## Options

Only the last was built. The others lost on paper.

| Option | Cost while all is well | Why it lost |
|---|---|---|
| Each node remembers only its own cuts | None | It misses a death, and a return to another node. This is what runs until an upgrade is final |
| A new connection asks every node, and silence means a cut | 60 calls a connection | Any death refuses programs that never made a transaction |
| Note each transaction at two other nodes | Two rounds of calls a transaction | More calls than the transaction itself, and a restart of all nodes loses the notes |
| Keep notes in the metadata group | A commit a note | Transactions would stop while that group is down |
| Push notes to all nodes, so that connections ask nobody | 60 calls a note | A node that missed one does not know it, unless all hold leases on the list |
| TCP keepalives, to tell a silent client from a lost one | None | A proxy answers them for a client that it has lost |
| **Note only that a node has such transactions, and ask it for the rest** | See below | |

## The design

A node keeps its transactions' details in its own memory. Five *keepers* hold one note for each node, which lists the libraries and certificates that have a `WATCH` or a `MULTI` there.
A reply to one of those waits until a majority has the note on disk. The note stands until there has been none for a second, so steady traffic renews it every 4 s and waits for nothing.

When a connection names one of these libraries, its node reads the notes from a majority, and asks the nodes that they name. Connections that arrive meanwhile share the next round.
A node that is asked waits until each open transaction has ended, shown life, or been silent for a second. It answers with the watches of the silent and the broken ones, and with hashes of the writes whose
replies may be lost. No answer, or an answer from a new process, means that anything may have been cut.

Inheriting watches was not in the first plan, which refused outright. But then one forgotten `WATCH` in a pool fails every new connection's first `EXEC`. The hashes are there for the same reason: a program that
closes its connection right after `EXEC` looks just like one that lost the reply.

ioredis and node-redis send a `MULTI` in one piece, and drop its rest if it is half answered. So theirs is noted only if it is still open when the input pauses. Lettuce's always is.

At first any majority of the keepers was believed. One seed of about 2,300 then ran the rest of a `MULTI`, after a node's disk had been rolled back. By its faults, that keeper had lost a note, and made a majority with
one that had missed it. So a keeper that has started within the last minute now counts only once all the others have answered or failed, which can take 2 s.

A second reader then found [three cuts that passed](bugs/cut-transactions-that-passed-the-guard.md), and [refusals with no cut at all](bugs/a-held-exec-passes-for-a-cut.md).

## Cost

| Who | Pays |
|---|---|
| Other libraries, and Java | Nothing |
| A new connection of these libraries | Two rounds of five calls, beside its greeting. Its first write waits only for what is left of them, and for the nodes that have transactions |
| A node's first such transaction after a quiet second | One round trip, beside the `WATCH`'s own read. After six quiet seconds, also a sync at the keepers |
| Every other such transaction | A lock, and a CRC of its writes |
| Every node | A timer of 250 ms |
| An innocent connection, for a minute after a cut | One refused `EXEC`, or 5 s of refused writes |

## What it misses

- A library that does not name itself, and a transaction that pauses for over a minute, or for over 5 s in the tail of a `MULTI`.
- A library that takes over a minute to notice that its node has vanished. Linux alone takes about 15. Keeping notes for that long would refuse innocent connections for as long after each lost machine.
- A lost reply to `EXEC`, if the node sees no break within a second and the library comes back later than that. That is a repeated write, which [needs a deadline and a key](write-deadlines.md).
- A packet of the old connection that arrives over 400 ms after the new one has greeted passes for a sign of life.
- A note is lost if, within one minute, every keeper that had it is away or has come back on an old or empty disk.
- The keepers are chosen from each node's own list of members. If three of the five change within one renewal, two majorities need not meet.

## Tests

`CutTransactionTest` makes ten kinds of cut, and checks that nobody is refused when no transaction was under way. `LettuceReconnectTest` and `RedisClientsTest` use the real libraries.
In the simulator's `redis` scenario, `LibraryUser` goes on with its transaction on a new connection, and the history judges that `EXEC` by the old watch.
When a node that does not answer was taken to have cut nothing, five of the first 100 seeds failed for that reason.

On three real nodes, the three libraries ran guarded counters and transfers for 45 s, behind a balancer that broke four connections a second. Two nodes were killed, and one frozen.

| Release | Lost updates: ioredis, node-redis, Lettuce | Money made by half a transfer | Committed under `WATCH` |
|---|---|--:|--:|
| 0.7.1 | 65, 1, 69 | 42 | 2,437 |
| With this design | 0, 0, 0 | 0 | 2,900 |

## The exact rules in 0.8.0

Lettuce, ioredis, iovalkey and node-redis also go on with a transaction whose `WATCH` or `MULTI` was on the broken connection. Any node refuses that, with no setting. It cannot tell
such a connection from a new program's, so for a minute after a transaction may have been cut, this holds for all new connections with the same library and role or user:

| What may have been cut | The new connection gets |
|---|---|
| A `WATCH`, and its node can be asked | Its first `EXEC` also watches those keys. If one has changed, the answer is `UNKNOWN`, or nil if it has watches of its own |
| A `WATCH`, and its node is gone or has restarted | That answer to its first `EXEC` in any case |
| A `MULTI` | `UNAVAILABLE` for writes outside a transaction, until it sends `EXEC`, `DISCARD`, `WATCH` or `MULTI`, or for 5 s |
| Only the last replies | The same refusals, but only if it repeats a write of that transaction |

That `EXEC` writes nothing. It is `UNKNOWN` because the library may have sent it before. Read the keys, and start the transaction again.

- A transaction may have been cut if its connection closes without `QUIT` or is silent for a second, or if its node fails while it has any. So end each `WATCH` with `EXEC`, `DISCARD` or `UNWATCH`.
- A new connection's first write can wait a second or two while that is found out. It waits for no node if the library makes no transactions.
- `WATCH` and `MULTI` of these libraries get `UNAVAILABLE` at a node that reaches under a majority of five chosen nodes. At such a node, new connections are in doubt too.
- Not covered are a library that does not name itself with `CLIENT SETINFO`, and a transaction that goes on over a minute after its break. A machine that vanishes sends no
  reset, so give the library a socket timeout under a minute. Until an upgrade from 0.7.1 is final,
  only a connection that returns to the same running node is.
