# A repair refuses a read-only collection

**Found by** a tester of the operator's tools, on real processes of 0d136f31.

**How it showed.** Nodes were lost during a round, and the share was mounted read-only. Each repair failed on that round's files, after it had banned the lost nodes.

**Cause.** A repair goes on if it may not discard an unfinished round. It knew a lack of permission, but took a read-only mount for an outage.

**Fix.** It goes on in both cases. A full share still fails it with that reason, since freeing space there also lets a frozen node complete its round.

**Test.** `BackupsInRepairTest.aRepairReadsAReadOnlyCollectionWithAnUnfinishedRound`.

**Cost.** The unfinished round's files stay, so a lost node that was only frozen, and may still write there, could complete that round with lost writes. That was so already where the nodes may not delete.
A read-only mount is known only by Linux's English words for the error. The fix adds no read or write. Not measured.
