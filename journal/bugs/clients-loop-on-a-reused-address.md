# Clients went round in circles after a node took another's address

**Found by** the second tester of clients, in 0.5.0.

**How it showed.** In a rolling restart one node moved, and the next got its old address. Open clients and gateways sent the
first node's requests there, were redirected to "that node", and went round for seconds or until their timeout.

**Cause.** The client looked an address up again only if it did not answer, and never compared the node's id in its hello.

**Fix.** A connection whose hello names another node counts as no address, which starts a lookup.

**Test.** `ClientReadTest.aNodeIsFoundAgainAfterAnotherHasTakenItsAddress`.

**Cost.** None.
