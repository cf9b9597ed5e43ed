# A client kept asking a node that was cut off

**Found by** the tester of the record, in 0.5.0. The second tester of clients found the same in the command line.

**How it showed.** A node was cut off from its peers, though clients reached it. Clients that looked routes up there could
not reach a node that had joined since, for as long as the cut lasted. `get` and `put` failed if that node answered first.

**Cause.** The client left its node for lookups only after a failed call, and this one answered, without the news. The command
line gave its client only the first address that answered.

**Fix.** The client also moves on when an answer lacks the address or route that it asked for, and when a search for a leader
outlasts an election. The command line passes all of its addresses.

**Test.** `ClientReadTest.aNodeThatHasNoNewsIsNotAskedForEver`. The command line's part was checked only by the tester's script.

**Cost.** During a long outage of a range, a client connects to more nodes.
