# A node that came back empty was ready without its replicas

**Found by** the tester of operations. In a rolling restart paced by `/readyz`, a node came back without its data and was ready after 5 s. Stopping the next one stopped the range.

**Cause.** `Readiness` took every new node for one with nothing to return to, even if it had replaced another at its address.

**Fix.** Such a node is ready once the metadata leader shows no replica and no vote of its predecessors. That also holds if it restarts meanwhile.

**Left.** A node that has run before does not wait while there is no metadata leader, since its predecessor may be years old. A machine that comes back empty at a new address is
nobody's successor, so the manual's rule that no other node is down still applies.

**Test.** `EmptyDiskTest`.
