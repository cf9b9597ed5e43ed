# A member could go back to a release below its cluster

**Found by** the tester of the operator's tools.

**How it showed.** After an upgrade was complete, one node was started on 0.4.0 again. As coordinator it made an incremental
that restored keys which a rollback had deleted.

**Cause.** Only joining nodes had their release checked.

**Fix.** Once a node hears that all have had 0.6.0, its identity gets format 2, which earlier releases refuse.

**Tests.** `SmallFilesTest`.

**Left.** A node that stops in the moment before it hears can still go back, and so can those of a cluster that stays on
0.5.0.

**Cost.** There is no way back to 0.5.0 once the last node is upgraded. The second tester of the operator's tools showed that a
node loses it sooner, as soon as it saves a range's receipts in the new form. The manual now says so.
