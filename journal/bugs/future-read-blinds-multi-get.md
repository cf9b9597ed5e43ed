# A refused read of the future made a multi-get blind to a suspension

**Found by** the third tester of clients, by reading, before 0.6.0 was released.

**How it showed.** Only in a test: after one `FUTURE` answer from each node, [a suspended client's
multi-get](suspended-clients-multi-get-is-no-snapshot.md) again trusted two rounds that agreed. The tester's script on real
nodes gave no wrong answer.

**Cause.** After such an answer a connection keeps a clock of its own, and it no longer told the shared clock what it heard. The
multi-get looks at the shared one.

**Fix.** A connection tells both.

**Tests.** Since 0.7.0 no multi-get trusts two rounds that agree, and the test has gone with that code. See [one order](../one-order.md).

**Cost.** One more look at the clock for each answer.
