# Nodes with a right `--join` list never found their cluster

**Found by** the tester of suspicions about the edges, in 0.5.0.

**How it showed.** Empty machines at all the addresses of the list waited for ever, although members called them. And a
member that had been away while all the others moved stayed out, although its list named them.

**Cause.** An empty node asked only its list, and a member only the addresses that it remembered.

**Fix.** An empty node [joins a caller that has the same list](init-forms-a-second-cluster-beside-a-healthy-one.md). A member
without a metadata leader asks its list where the voters are.

**Tests.** `JoinListTest`.

**Cost.** None that is known.
