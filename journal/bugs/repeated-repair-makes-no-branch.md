# `EXEC` committed across a repair that was run a second time

**Found by** reading the code of [the ledger](../ledger-of-history.md), and then shown in the simulator.

**How it showed.** After a repair, a client watched a balance of 100, which then became 150. The same command, with the same `--lost`, took the balance
back to 100, and the guarded debit of 120 committed.

**Cause.** A repair's branch was named after the `--lost` list, so that a repeated step would find it. But that list does not say which writes go. Three things take more writes back under the same list:

- Further nodes have been replaced by empty ones at their addresses. They count as lost without being named.
- Damage shows on a last node, and the repair is repeated with `--from`, as the manual says.
- The first run was cut off after its fork, and more ranges died before the second.

**Fix.** A branch belongs to one plan, and must begin after that plan's keys last served. The metadata leader remembers for which outage it forked: the lost nodes,
the dead spans, and the last term of each range there. It forks again once any of those differs, once it has made a plan, and at the start of its own term.
A run that only waits for a planned range, or prints the report, forks nothing.

| Option | Why it lost |
|---|---|
| Number the branches by the plans so far | It misses the run that was cut off after its fork |
| One branch for each run of the command | The call has no identity, and a command line of 0.7.1 could give none. One run can also make several plans |
| Compare the dead replicas' last index too | A damaged range can have a leader that still appends, and the repair would fork for ever |
| Store the outage with the branch | It saves only a fork after a change of leader, and needs a new field in every manifest |

These were reasoned, and not built.

**Cost.** Only 32 branches are remembered, and a repair may now take several. A last node's damaged spans were given up one at a time, each in a plan of its own, so they now go together.

**Test.** `WatchInRepairTest`, `DamagedSurvivorTest`.
