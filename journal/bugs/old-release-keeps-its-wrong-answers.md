# Clients and nodes of 0.6.0 keep their wrong answers

**Fixed** in 0.8.0, which [refuses](../a-way-back.md#dropping-060-and-070) the nodes, clients and command lines of 0.6.0 and 0.7.0.

**Found by** testers of 0.6.0 and of the upgrade from it, on real processes. An upgrade ends each of these.

| Wrong answer | Can a newer node prevent it? |
|---|---|
| `UnchangedSince(key, 0)` misses a set and a delete | No. [Two histories](watch-misses-a-collected-delete.md) give the leader the same data and request, and need opposite answers |
| Reads have no one order while a node runs 0.6.0 | No. That node answers its ranges' reads by itself, and no newer node hears of them |
| Such a node compares no running hash | No. It computes none, and may share its ranges only with others like it |
| A client's [multi-get brings back a deleted key](multi-get-brings-back-a-deleted-key.md) | Perhaps. Its second round is an ordinary read of the past, and gets a true answer. But if every replica knew a GC threshold before any used it, that read would be refused. We had no time to try that |

The first three could be ended only by refusing 0.6.0, and then no cluster could be upgraded under traffic. A cluster now goes through 0.7.1 for that.
