# Two cut links of the metadata leader stop all backups

**Found by** the tester of leaders and placement.

**How it shows.** Of five nodes, the metadata leader loses its links to two, with which it shares a range. Every group keeps its majority, and clients are served. A full waits for a node that it "cannot reach", and continuous backup saves nothing more.

**Likely cause.** A job's calls are not relayed, and `ExtentDispatcher` offers an extent only to its range's voters. Two of those cannot be called, and the leader's own replica is behind. With one cut link it would give the lead away, but `BrokenLinks` excuses a node that has lost over a third of its links.

**Open.** Relay the calls to workers, as directives are. Or have a metadata leader that cannot call a live node hand over to a voter that can.

**Test.** `CutCoordinatorTest`, which is expected to fail.
