# Remembering Redis transactions that have ended

## The problem

[The guard](cut-transactions.md) of 0.8.0 forgot a transaction one second after the socket had taken its reply. It took a later transaction, and a graceful stop, for proof that the reply had
arrived. It knew four libraries, let the rest of a transaction through at its limits, and kept its hashes outside every budget. Testers made [a bug](bugs/exec-is-sent-again-after-the-guard-has-forgotten-it.md) of each.

The rule had to be turned round: keep a transaction until its client has shown that it has the reply, or for the promised minute.

## What shows that a reply has arrived

Almost nothing. A later command may have been pipelined. The kernel's acknowledgement, and a close, may come from a proxy. Only `QUIT` after the reply counts, since such a client does not come back.
So a node must keep every transaction of a minute, which can be millions.

| Option | Why it lost |
|---|---|
| Keep the lists of hashes for a minute, and send them with each answer | A node with 70 transactions a second passes 4,096 hashes, and would have every new connection refused |
| An exact table, which new connections ask | 16 to 32 bytes a write, and at its limit everything is refused at once |
| Refuse each plain write that equals one of a recent `MULTI` | `INCR counter` is often both. Its connection would lose 5 s |
| Hand a stopping node's memory to one other node | A lone node has none, and a rolling restart must hand it on |
| Guard connections without a name too | `redis-cli`, scripts and old libraries would be one sender, and each one's forgotten `WATCH` would fail the others |
| **Bloom filters of a fixed size, which new connections ask** | |

Only the last was built.

## The design

- A *print* is a 64-bit hash of what a library would send again: each write of a `MULTI`, and all writes of a watched one with each smaller number of `WATCH` commands.
- A node keeps one filter for each 10 s, seven in all. A crowded filter claims more, and misses nothing. So the limit needs no code of its own.
- Its note says for a minute that such transactions have ended there. A new connection's first write, or first `EXEC` that could lack a `WATCH`, is looked up at the nodes with such a note. One that cannot be asked counts as a match.
- An `EXEC` that matches gets `UNKNOWN`. A plain write that matches is only held for a second, while the node reads on. The tail of an ended `MULTI` brings its `EXEC` without waiting for a reply, and an innocent write does not.
- A stopping node folds its filters into one of at most 1 MiB, which goes to the keepers' disks with its last note. So a rolling restart refuses nobody.
- The short lists of 0.8.0 stay. They refuse at once where a connection has just broken, and are all that a node of 0.8.0 can ask for. The rest waits for the upgrade to be final, except at the same node.
- Every library that names itself is guarded, but for Jedis. redis-py is [guarded only for its watches](bugs/redis-py-loses-its-watch-in-a-health-check.md). Unknown names count as one sender, so that they cannot fill the notes.
- Filters, suspicions and keepers' copies take at most 5% of the `commands` budget. Watches that do not fit make the suspicion unlimited.

A cluster that has just taken another's place has none of that one's notes, and suspects anything for a minute. A switchover carries the topics over during its pause, which spares the libraries that had no transaction.
No transaction begins behind a cluster's fence, so those topics are complete.

## Cost

One node on three shared cores ran pipelined transactions of two `SET`s from four connections. The table has the node's CPU time for each, as the median and the range of six rounds of 40,000.
Jedis has no guard, so its row shows the noise.

| Library's name | `MULTI`: 0.8.0 | Now | With `WATCH`: 0.8.0 | Now |
|---|--:|--:|--:|--:|
| Jedis | 24 µs (22–35) | 25 µs (23–31) | 38 µs (31–54) | 34 µs (31–37) |
| ioredis | 24 µs (22–34) | 24 µs (23–30) | 48 µs (38–60) | 44 µs (40–50) |
| Lettuce | 26 µs (20–37) | 26 µs (25–31) | 47 µs (34–52) | 41 µs (38–43) |

Three of 0.8.0's rounds ran on a busier machine. Against its quiet three alone, a guarded transaction costs 2 to 6 µs more, and an unguarded one up to 3. Commands outside transactions do next to no new work.

| Who | Pays |
|---|---|
| A node's first `MULTI` of a library in a minute | One round trip and a sync at the keepers |
| A new connection's first write, or first `EXEC` without a `WATCH` | One more round trip, if other nodes had such transactions of its library within a minute |
| The same, if that write is also in a recent `MULTI`, or such a node has died | 1 s. Over 1 MiB of pipeline behind it gets 5 s of refusals |
| A first `EXEC` without a `WATCH`, with the very writes of a recent watched one, or after the death of a node that had any | `UNKNOWN`, once for each connection |
| New connections in the minute after a restore or a promotion | One refused `EXEC`, and 5 s of refused writes |
| New connections of Lettuce and unknown libraries, after a cut inside `MULTI` | [Up to a minute](bugs/the-rest-of-a-slow-multi-outlasts-its-refusal.md) of refused writes |
| A switchover | Two calls beside its last pass, which it awaits for at most 1 s |

## What it misses

- A library without a name, and one that comes back after over a minute.
- The tail of an ended `MULTI` whose `EXEC` arrives over a second after its first write.
- The rest of [a `MULTI` that reached no node](bugs/lettuce-drops-a-multi-and-sends-its-writes.md), if its `EXEC` comes late.
- A `MULTI` of Lettuce that goes on for over 5 s after a restore or promotion.
- A transaction that begins at a successor, and goes on at a former source that an operator has reopened.
- A transaction without a `WATCH` that is sent again whole. That is [a repeated write](write-deadlines.md).
- A program that drops its connection inside a `WATCH` still gets the first `EXEC` of others refused, if that key changes or over 2,048 keys are so left. Those bytes are exactly a cut's.

## Tests

`CutTransactionTest`, `CutBySuccessionTest` and `TrailsTest`. In the `redis` scenario, `LibraryUser` sends a watched transaction again up to 6 s after its reply. When other nodes were taken to have no print, at least six of 120 seeds failed for that.

The real Lettuce, ioredis, node-redis, GLIDE, Jedis and redis-py ran watched counters and transfers for 40 s on three nodes. A balancer lost the replies to one `EXEC` in 50, and broke that connection 2.5 s later.

| Release | Lost updates: ioredis, Lettuce, the others | Money made by half a transfer |
|---|---|--:|
| 0.8.0 | 610, 460, 0 | 5 |
| With this design | 0, 0, 0 | 0 |

With no fault, and mostly a connection for each transaction or plain write, none of them got an error. With five random breaks a second and a restart, nothing was lost either, where 0.8.0 lost an update of GLIDE's.
But there, as on 0.8.0, workers that answered each `UNKNOWN` with a new connection committed hardly anything, since each inherited a cut watch of a busy key. A retry on the same connection passes.
