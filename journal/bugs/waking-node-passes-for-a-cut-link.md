# A node that woke made a healthy peer give its leases away

**Seen:** the story `lease-runs-out-in-a-suspension` failed once other changes had shifted its timing. The lease moved from node 3
to node 2 just as node 1 woke. No answer was wrong.

**Cause:** node 3 had missed node 1 for over two seconds, and asked about it through node 2. Node 1 had just woken, had reached node 2 and not yet
node 3, and said so. `CutLinks` took that instant for a cut link. Only the asker had to be patient.

**Fix:** a node names only the peers that it has itself missed for a second. The story is unchanged.
