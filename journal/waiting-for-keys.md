# Waiting for keys

A key that must be held alone serves one transaction at a time. Hundreds of them waited at its range. Each took room in its
client's window, in its coordinator's, and in two nodes' backlogs. So the windows saw an overload, and
[refused writes of any key](bugs/contended-msets-get-overloaded.md).

| Option | Verdict |
|---|---|
| Nodes report which requests wait for keys | It needs a new message, and the waiters still fill the nodes. Reasoned |
| A gateway orders all its transactions by key, as a Java client does | Debits would no longer share a key, and one write to a range that is down would stop others for 20 s. Reasoned |
| **Each sender has two in flight for such a key** | Chosen. `KeyLines` serves both clients and coordinators |

- Keys of the anchor's range, increments and reads have no line, since they are not held alone.
- After 4 s, or when a range does not answer, [others pass a transaction](bugs/stuck-transactions-shut-the-lines-of-healthy-keys.md).
  Ending a turn once its write was overdue let
  slow writes fill the window again, and failed one of the first 200 `contention` seeds.
- A client's lines may take half of its limit on outstanding bytes. A gateway's are bounded by its own memory for requests, and a
  coordinator's by the node's backlog of writes. Those two are shared, so thousands of waiters can still fill them.
- At a range, decisions go before prepares. A decision holds keys elsewhere while it waits, and takes none here.
- The cost is that transactions whose conditions turn out false also go two at a time. It was not measured.

## Wide transactions

After a conflict a try takes its ranges in key order, so that it may wait. One at a time, 4,000 ranges
[took too long](bugs/wide-msets-at-once-time-out.md). Now it has one prepare in flight for every four parts that it holds, up to 32.
Rivals for the same keys wait at the first ones. A prepare that is not alone may be in a deadlock, so it waits only sixteen times
10 ms. After each try that is lost that way, the next speeds up eight times more slowly.

Ordering conflicts by age would keep all prepares parallel, but every hold would have to store an age. That was not built.
