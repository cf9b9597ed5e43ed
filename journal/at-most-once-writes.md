# Retries that apply once, at one store row a batch

## The problem

A failover must cost the client a delay and no error, so the client retries writes whose outcome it never learnt. The
record of what was applied must survive new leaders, splits, merges, copies and restarts. It also sits on the hottest
path: the storage trial measured about 164,000 writes a second per core at two rows a write, so every further row a
write would cost about a third of the peak. The options were compared by counting rows, not by building them.

| Option | Rows for a small write | Trouble |
|---|---|---|
| A row for each receipt, and one for the applied index | 4 | With thousands of ranges a batch has about one write for each, so nothing is shared |
| The request's id inside the version, looked up on a retry | 3 | A failed condition leaves no version. A retry on a hot key scans thousands. A 2 s retention deletes the evidence |
| Receipts in memory, saved only at a flush | 2 | RocksDB flushes at any batch, so the saved receipts would not match the saved keys |
| **Receipts in memory, and one journal page a batch** | 2, and 1 a batch | A little recovery code |

A page holds the applied positions and receipts of every range in the batch. A range's whole state is saved when its
shape changes, or after 8 MiB of later pages. Recovery replays the pages after each saved state.

## Expiry that replicas agree on

A write carries a date, and is refused if its entry is stamped more than 30 s later. Its
receipt can go at that same moment. An expired session counts as absent whether or not it has been swept, so replicas
that sweep at different times give the same answers. A wrong date never has a write applied twice. The client chooses it so that
[the write has expired by its deadline](bugs/write-lands-after-unknown-when-the-greeting-was-slow.md).

[A later fix](bugs/splitting-after-a-load-stops-the-cluster.md) bounds the receipts of a whole node.

## Order on one key

Allowing one write in flight for each key would keep a connection's order, and would cap a hot key at one write a round
trip. Instead a write names the unanswered writes that it follows, and is refused unless they have receipts. A hot key
then takes any number of writes in one round.

## A trap: conditions that look at deletes

`WATCH` asks whether a key has changed, and a delete is a change. But GC removes deletes at each node's own pace, so two
replicas could answer differently and part for good. The leader turns the question into "has this live version, or
none" before proposing it. Nothing evaluated from the log may tell a delete from no version.
