# Deadlines for writes

**Problem.** A Redis command carries no time and no name. So one that [the network held up](bugs/closed-connections-write-lands-after-a-freeze.md),
or that [a library sent again](bugs/redis-libraries-resend-after-a-reconnect.md), is applied as new. `IFVERSION 0` on a key for the payment
stops the second copy. But nothing let a program say "this payment was not made", since a first copy could still be on its way.

The options were reasoned about, not measured.

| Where the deadline is tested | Why not, or why |
|---|---|
| In the gateway, or at the leader before it logs | The write could still be stamped later. And a retry of an applied write would be refused |
| As an earlier expiry of the attempt, which exists already | Receipts go by that expiry, so a retry after it could only be told `UNKNOWN` |
| When the entry is applied, against its stamp, and after the receipts | Chosen. The refusal gets a receipt like any outcome, so it settles earlier attempts, and frees the writes that follow it |

| Which comes first | Why not, or why |
|---|---|
| The deadline | A library's second copy is a new write to the node. After the deadline it would get `EXPIRED` although the payment had been made, and the program would tell the customer that it had not |
| The conditions | Chosen. That copy finds its key, and gets nil. `EXPIRED` then means that the key is absent and that no copy can ever set it, so a program needs no further read |

**On the wire** such a write is a request of its own kind. An optional tail would have let a node of 0.6.0 apply it without its deadline. That node
closes the connection at an unknown kind, so a client first looks at the version in its hello. A new leader refuses a deadline until it has heard that
all nodes are upgraded. The client takes that refusal for final only if no earlier attempt is unanswered, since another leader may have heard sooner.

The internal code `EXPIRED`, for an attempt that is older than the retry window, became `ISSUED_TOO_LONG_AGO` and kept its number.
