# A refused read of the future made a multi-get blind to a suspension

**Found by** the third tester of clients, before 0.6.0 was released.

**How it showed.** After one `FUTURE` answer from each node, [a suspended client's
multi-get](suspended-clients-multi-get-is-no-snapshot.md) again returned a state that never existed.

**Cause.** After such an answer a connection keeps a clock of its own, and it no longer told the shared clock what it heard. The
multi-get looks at the shared one.

**Fix.** A connection tells both.

**Tests.** `ClientReadTest.aSuspendedClientDoesNotTrustTwoRoundsThatAgree`.

**Cost.** One more look at the clock for each answer.
