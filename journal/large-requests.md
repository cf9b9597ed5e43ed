# Requests of very many keys

A request may name about a million keys. One of 500,000 stalled all other traffic on a node for seconds. To see where, a
script sent such commands through the Redis protocol, while six connections, on all three nodes, timed small reads and
writes of other ranges. The gateway sends each command on as a native request, so this covers both protocols.

Four threads that everything shares did work for each key:

| Thread | Work | Now |
|---|---|---|
| The gateway's loop | A lane for each key; sorting and routing in its client | The command runs alone on its connection, needs no lanes, and uses a client on another loop |
| The network loop | Decoding, checking, and encoding the log entry | A worker does it. The loop reads only the count of keys |
| The four readers | A large get took one of them, and all of their byte budget | Two more readers, with a budget of their own |
| The store's writer | Reading each key, for `DEL`, increments and conditions | A worker does it once the range's earlier entries are applied. The writer only inserts the result |

The limit between ordinary and large is 4,096 keys. Bytes would have been easier to test, but a 1 MiB put is cheap, and
would have lost its pipelining.

The slowest small request, in ms, in each of two rounds. Three nodes of three cores, on a shared machine:

| Command | Get, before | After | Put, before | After |
|---|--:|--:|--:|--:|
| `MSET`, 500,000 keys | 795, 268 | 56, 38 | 1,070, 568 | 323, 263 |
| `MGET`, one range | 2,633, 2,294 | 269, 189 | 2,632, 2,296 | 121, 28 |
| `MGET`, three ranges | 400, 416 | 88, 34 | 400, 422 | 26, 18 |
| `DEL` | 306, 323 | 30, 33 | 4,791, 1,006 | 496, 275 |
| `WATCH`, then `EXEC` | 5,863, 2,894 | 18, 14 | 3,186, 2,898 | 397, 47 |
| `MULTI` of 200,000 `INCR` | 294, 299 | 34, 40 | 711, 474 | 141, 85 |

An earlier run of the new code, at a load average of 50, had one put of 743 ms.

**What is left.** Writes still wait some hundreds of milliseconds, probably while the writer inserts 500,000 versions as
one atomic batch; that was not profiled. Building a whole memory table on the worker, and having the writer only link it
in, would remove that. Writes to the large request's own range wait for all of it, since they follow it in the log.

## Options that lost (reasoned)

- **A lower limit on keys.** Programs that follow the documented limits would break.
- **Slicing the work on the same threads.** Every loop over keys in the gateway, the client and the evaluator would need
  to be resumable, and a batch that spans turns would still hold the writer.
- **Keeping a connection's order around a large native request.** Its small requests would wait too. A small write that
  overtakes a large one on the same key is refused as out of order, and the client already retries that.
