# A write landed after the read that was to settle it

**Found by** the tester of suspicions about clients, in 0.5.0.

**How it showed.** A client's packets were dropped for its whole timeout, and an increment ended in `UNKNOWN`. The manual
says to read, and the read showed the old value. Seconds later TCP delivered the attempt, and it was applied.

**Cause.** Nodes took an attempt for 30 s from its issue, and the client gave up after 20 s, or at once if a retry was
refused for a full disk or its size. By reading, there were two more ways: an attempt that was logged and not yet applied,
which a read passed, and an interrupt, which ended the wait but not the write.

**Fix.** The client dates `issuedAt` back so that the write expires at its own deadline, by a clock that never gains on the
cluster's. That needs no change of protocol, and holds against 0.5.0's nodes and for the gateway. A refused retry no longer
ends a write early, and neither does an interrupt. A leader that has logged a write which has since expired answers no
read of the newest state until it has applied that. Since 0.7.0 that needs no rule of its own: [every read waits](../one-order.md)
for the logged writes of its keys.

**Tests.** `EndedWriteTest`, `OverdueWriteTest`, `StillframeClientTest`.

**Options that lost.** Holding the same client's reads behind its unsettled writes would not have covered other clients.
Holding reads behind any entry older than a second would have stopped them whenever a writer lags.

**A trap.** The client's clock loses a five-hundredth on purpose. After an idle hour, a write with a timeout of 2 s would
have expired before it was sent, and a lost answer would have become `UNKNOWN`. Such a write now asks for the time first.

**Cost.** One round trip for the first write after fifty timeouts of silence. A read waits for those of its range's writes that are
[past their deadline when it arrives](short-timeout-writes-starve-reads.md). An interrupted thread waits for its write. A retry on a full disk gets `UNKNOWN` at the timeout, and not at once.

**No fix is possible** for a write whose client has died, or whose Redis connection has closed. It can land until its timeout. The news of the close travels behind
the write, or not at all. So a node receives the same bytes as from a client that still waits, whose write it must apply. Nor can a later read wait for it, since no node may
have heard of it yet. Every read would have to wait a whole timeout.

What a node or client can know is acted on. `close()` waits for sent writes, and a gateway drops a closed connection's writes that no leader has taken.
`EndedWriteTest` shows both.
