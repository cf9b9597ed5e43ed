# Waiting for keys

A key that must be held alone serves one transaction at a time. Hundreds of them waited at its range. Each took room in its
client's window, in its coordinator's, and in two nodes' backlogs. So the windows saw an overload, and
[refused writes of any key](bugs/contended-msets-get-overloaded.md).

| Option | Verdict |
|---|---|
| Nodes report which requests wait for keys | It needs a new message, and the waiters still fill the nodes. Reasoned |
| A gateway orders all its transactions by key, as a Java client does | Debits would no longer share a key, and one write to a range that is down would stop others for 20 s. Reasoned |
| **Each sender has two in flight for such a key** | Chosen. `KeyLines` serves both gateways and coordinators |

- Keys of the anchor's range, increments and reads have no line, since they are not held alone.
- After 4 s, or when a range does not answer, [others pass a transaction](bugs/stuck-transactions-shut-the-lines-of-healthy-keys.md).
  Ending a turn once its write was overdue let
  slow writes fill the window again, and failed one of the first 200 `contention` seeds.
- A client's lines may take half of its limit on outstanding bytes. A gateway's are bounded by its own memory for requests, and a
  coordinator's by the node's backlog of writes. Those two are shared, so thousands of waiters can still fill them.
- At a range, decisions go before prepares. A decision holds keys elsewhere while it waits, and takes none here.
- The cost is that transactions whose conditions turn out false also go two at a time. It was not measured.

## Shared keys

Increments have no line, but they too wait at their range if a balance is low or others set the key. Their sender cannot tell that from a slow node.
Each row is 900 callers on six accounts for ten simulated seconds, with 30 ms between nodes.

| Option | Result |
|---|---|
| Nothing | 2,241 served, 13,715 refused |
| A line for every incremented key, of 8 turns and as many as lately ended | 1,129 served, none refused. A range that is down would also hold up a fee account |
| That line for guarded keys alone | 2,149 served, none refused. But refusals stayed with thirty accounts, many gateways, setters, or a node down |
| **A window of their own, which never calls its node behind** | Chosen. 2,102 served, and none refused in any of those cases |

`BusyKeys` calls a key busy once a gateway or coordinator has two unfinished transactions on it. Such a transaction is still refused if its node refuses
it. A connection has only one at a time on a key, so their number is bounded. Prepares of busy keys never wait for room, since those in flight
may be waiting for them. Java clients keep their windows, since their callers need not wait for answers.

At first one refusal still ended all that had waited 2 s in a line. Seed 112 of `contention` showed that, after a send on a connection that had just broken.
Now only the wait since their keys were free counts.

## Wide transactions

After a conflict a try takes its ranges in key order, so that it may wait. One at a time, 4,000 ranges
[took too long](bugs/wide-msets-at-once-time-out.md). Now it has one prepare in flight for every four parts that it holds, up to 32.
Rivals for the same keys wait at the first ones. A prepare that is not alone may be in a deadlock, so it waits only sixteen times
10 ms. After each try that is lost that way, the next speeds up eight times more slowly.

Ordering conflicts by age would keep all prepares parallel, but every hold would have to store an age. That was not built.
