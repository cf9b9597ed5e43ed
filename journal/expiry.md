# Keys that expire

## The problem

The payments example could not let its idempotency keys go. A sweeper read a million keys to delete 6,583, and every delete was a
write on three replicas and a row in the next incremental.

## The choice

A version carries a deadline in cluster time, and whoever reads it judges that at their own timestamp. Nothing is written when it passes.
The other design, a leader that writes deletes, gives the feed an event for each key. It also costs a write for each, and makes the moment of
expiry depend on a leader's backlog. It was not built, so that comparison is reasoning only.

Reads of the past and conditions are easy, since they have a timestamp. Four things were not.

### When may a get say that a key has gone?

| Option | Verdict |
|---|---|
| Once the clock's lower bound has passed the deadline, and the key's marks have been taken again | Free, but cluster time can begin again below the deadline after a power cut with slow clocks. The key would come back |
| **Once the range has applied an entry stamped at or after the deadline** | One rule covers writes in flight, restarts and later scans. A busy range pays nothing, and an idle one logs an empty entry |

The value is shown while the clock's upper bound is before the deadline. A get that had to wait keeps the time of its arrival, or a stream of
one-millisecond lifetimes would starve it.

The answer for an expired key is a delete *at the deadline*. The first draft answered "never written", at timestamp 0. But expiry reveals a
time just as a write does. As a delete it goes through commit wait and a multi-get's validity with no code of its own.

A scan's "now" was the clock's lower bound, or the newest stamp in its ranges. Range A could then show that a deadline had passed, and a later
scan of idle range B still show a key with the same deadline. It is now the upper bound. A scan of an idle range needs a seal anyway, which takes longer.

### A vote is older than its commit

A part is evaluated at its prepare P, and takes effect at the commit C.

| Option | Verdict |
|---|---|
| The coordinator turns lifetimes into deadlines before it prepares | Simple, but a transaction that waits 2 s for a key loses 2 s of its lifetime, and may commit a key that is dead already |
| **A hold keeps the lifetime, and a vote says until when it is valid** | The deadline is exactly C plus the lifetime. A decision that is stamped too late has no effect, and the coordinator tries again |

`Deadlines` makes every decision that depends on the stamp, so it can note the first time at which one would flip. `EXPIRE ... GT` is the
odd one: a lifetime that counts from C overtakes a fixed deadline at a moment that is no key's deadline.

Increments cannot share a key that has a deadline, since those after it would start from 0. They take it alone.

### When may the bytes go?

The GC threshold is not enough. A replica that lags, or replays its log, may yet apply a `PERSIST` that was stamped before the deadline.

| Option | Verdict |
|---|---|
| One horizon for a node: the least flushed stamp of its replicas | One range without a majority would stop all collection, and idle ranges would need entries for ever |
| Put the value into the entries that read it | The leader would have to read before it logs, which ends pipelined increments |
| **The store asks about each key, and its asking has idle ranges sealed** | A cluster without deadlines logs nothing more. With them, an idle range logs at most one entry in each retention |

An expired row that still hides an older one loses its bytes and keeps its deadline. Turning it into a delete was the first idea. That delete
would have the put's timestamp, so a `WATCH` from between the put and the deadline would pass.

A run's garbage used to be fixed. A segment now notes whether it has deadlines, and the samples of such runs are looked at again as the threshold rises.

### Small entries that write much

`EXPIRE` and `APPEND` rewrite the whole value, so that a standby needs no older version. Batches were bounded by the bytes of their entries, and
a thousand pipelined `EXPIRE`s of a 4 MiB value would have made a batch of 4 GiB on every replica. A batch now parks a range once it holds 16 MiB of versions.

## Tests

The `expiry` scenario ran 2,020 seeds and found no bug in the product. Its first seeds found two in the checker: Redis's scans have no deadlines, and a copy can
bring a value that its sender has emptied. `ExpiryTest` catches each of four planted bugs. The simulator caught three:

| Planted bug | Seeds of 30 that failed |
|---|--:|
| A lifetime counts from the prepare | 22 |
| Expiry is no change to a watch | 17 |
| A vote outlasts its deadline | 8 |
| A lagging replica collects an expired value | 0 |

## Smaller choices

- Redis takes `EXPIRE key 9999999999`, which is past the last timestamp. Refusing it breaks programs, and capping it makes `TTL` lie. Far deadlines count milliseconds.
- `MSETNX` inside `MULTI` is the only command whose steps depend on other keys. It reads first and writes on a condition, in the gateway, so that parts stay independent.
- A section of a backup has format 2 only if it holds a deadline. Version 0.6.0 refuses every collection with a log anyway, and this holds even for a file that is copied out of one.
