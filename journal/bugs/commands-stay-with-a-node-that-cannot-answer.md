# Commands stay with a node that cannot answer them

**Found by** the testers of an operator's work and of recorded histories.

**How it shows.** A command is given all addresses, and fails although another node would serve it.

- Two lost nodes have come back empty. `range repair` fails after 10 s: "the node does not serve RepairRanges".
- One node loses large packets. `range list`, `job list` and others print nothing for ten minutes.

**Likely cause.** `Remote.callAnyNode` takes the first address that connects, at every retry. `Remote.servingNode` takes the first node to answer a small `Describe`, and then waits for the metadata leader's large answer, which never reaches that node.

**Open.** For a call that needs a member but no leader, choose by `Describe` a node that is in a cluster. Repeat a call that only reads at another node after a few seconds, and ask another node for the outcome of a change.

**Test.** Both of `ChoiceOfNodeTest`, which are expected to fail. Their nodes are stand-ins.
