# Folded rounds waited for other work

**Found by** `python3 -m harness.faults.days --all-options`, with a log line for each task and each deletion.

**How it showed.** Up to 18 rounds, of the last 50 s, were in the collection, though incrementals had replaced most of them.

| Cause | Fix | Test |
|---|---|---|
| A fold was read back only once the next had ended. That takes 15 s and more while the fulls or a drill use the rate | It is read back at once. Its rounds stay until the next fold, or until that is due | `FoldingTest.theyStayForTheirReadersButNotUntilTheNextFold` |
| With a heap of 1 GiB, one comparison fills a node's memory for reading backups, and the proof sends the next at once. A reading was refused until it hit a gap. A drill's three megabytes kept comparisons out in the same way | Plain readings have a share of their own, and a drill, which is a process, takes none | `FoldingTest.roundsDoNotPileUpWhileTheNodesCompareAFull` |
| A worker took its tasks in order. A reading of 0.3 s waited 13 s behind slices and comparisons | The work that has the fewest threads goes first | `BackupWorkerTest` |

Each test failed before its fix.

**A mixed cluster.** No format changes.

**Cost.** One more look at the collection for a fold that the next does not follow in time. Hung tasks can hold 70% of the memory for restores, in place of 60%.
