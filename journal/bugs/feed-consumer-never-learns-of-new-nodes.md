# A feed's consumer never learns of new nodes

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** Three nodes joined, and the first three were removed one by one. A Java client and `changes --follow` still
asked a removed node 60 s later. A client that also read keys went on.

**Cause,** from reading the code. `ChangePoll` uses only `Nodes.ask`, and a page names no nodes. So nothing calls `Nodes.learn`
after the client's start.

**Fix.** While it reads a feed, a client asks every five seconds which nodes hold the feed's first key. Nodes of every release answer that.

**Test.** `MembershipTest.aFeedGoesOnAfterEveryNodeThatItFirstKnewIsReplaced`.

**Cost.** One small call in five seconds. A client that makes no requests still learns nothing.
