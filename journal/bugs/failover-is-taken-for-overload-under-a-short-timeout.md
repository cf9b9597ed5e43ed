# With a short timeout, a failover gave `OVERLOADED`

**Found by** a run under load, in 0.5.0.

**How it showed.** With a timeout of 2.5 s, a client incremented 30 keys 2,000 times a second. Freezing their leader gave 578
refusals, though the failover ended in time.

**Cause.** A client refuses what has waited a tenth of its timeout for a node that is behind, but not for one that has stalled.
A stall was 1.5 s without an answer. With a timeout under 15 s, the refusals began before that.

**Fix.** A stall is at most three quarters of that tenth. The same load then gave no error.

**Test.** `OverloadTest.aFailoverWithinAShortTimeoutIsNoOverload`.

**A wrong guess.** A first test failed for another reason: its traffic filled the simulator's small send buffer. The bug needs
requests that wait in the client, such as behind an earlier write of their key.

**Not explained by this.** The refusals in the loss of a zone of 60 nodes came from healthy nodes.

**Cost.** With a short timeout, an overloaded node that answers in bursts is taken for stalled more often, so some requests
time out that would have been refused. Nothing changes at the default timeout.
