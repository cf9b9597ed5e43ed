# A mended log still costs the node

**Found by** the tester of the core.

**How it shows.** One bit of a recent write is flipped in a stopped node's log. The start mends it from the second copy. Two seconds later the node sets its data aside, and comes back under a new id. Nothing is lost, but the changelog of 0.8.0 reads as if the node kept its data.

**Likely cause.** `NodeParts` reports any mended damage, so that a suspect disk is rebuilt in its turn. That is meant.

**Open.** Either only warn after a mend, or say in the manual that the node is then rebuilt.

**Test.** None is expected to fail. `DamagedLogsTest.norDoTwoThatAreDamagedInTheirLastSecond` asserts the rebuild.
