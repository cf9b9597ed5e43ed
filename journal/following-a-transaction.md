# Following a transaction

A client's writes of one key keep their order. Behind a transaction each waited for the whole answer, three rounds of the log, and the
next transaction waited for them. So the fault test's client [fell behind on slow nodes](bugs/a-clients-own-transactions-are-refused-too-soon.md).

Transactions now [prepare before their turn](hot-accounts.md), which this page had rejected.

| Option | Verdict |
|---|---|
| Refuse later | Tried twice. The backlog still grows, and then writes end as `UNKNOWN` |
| Prepare all at once, and order only the decisions | Waiters would hold keys, and could deadlock with those that they follow. Reasoned |
| Order every key at its range | Only the anchor's range has a receipt. Reasoned |
| **Order the anchor's keys at their leader** | Chosen. A transaction takes one round of its key's time, and a put none |

A transaction names the writes that it follows, as a put does, and the log refuses its decision if one of them is missing. That check is
in every release. `Followers` only makes such refusals rare.

- A true condition holds its keys until the decision. A false one does not, so an earlier write could still change it. A transaction
  that follows others therefore records no false vote, and is sent again.
- Release 0.7.0 would record it. So nodes state protocol version 2, and a client sends transactions to older ones alone.
- At most five transactions, or forty other writes, are in flight behind a transaction. The rest wait at the client, where they can be refused for certain.
- The client anchors a transaction at a busy key that it sets, and not at a busier one that it increments. A new client needed twelve uses
  to call a key busy, and fell 7 s behind meanwhile in one run. It now begins with two.
