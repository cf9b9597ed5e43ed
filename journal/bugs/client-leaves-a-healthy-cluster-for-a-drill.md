# A client left its healthy cluster for a drill

**Found by** the tester of suspicions about clients, in 0.5.0.

**How it showed.** A retired machine from the clients' address list served as the spare for a restore drill. Clients that
follow restores moved there, read old values, and wrote where production never saw it.

**Cause.** The client moved on the word of any one stranger, and never asked whether its own cluster was there.

**First fix.** It first calls every address that it knows, and stays if any node of its own cluster answers within three seconds.
One node is enough, even without a majority: the runbooks stop the old nodes first, and a failover must not look like a disaster.

**Test.** `DisasterTest.aClientDoesNotLeaveItsClusterForADrillThatWasDeclaredByMistake`.

**Cost.** Following takes up to three seconds longer where the old machines are silent.

**Why that was not enough.** Take two runs. In one, production has burnt down and an operator restores it.
In the other, production is cut off from the client and the new nodes, and an operator types the same commands as a drill.
The client and the restored cluster receive the same messages in both, so the client moves in both or in neither. The
collection does not tell them apart either: production need not be writing backups, and a restore may use a copy.

**Second fix.** Only the operator knows which it is, so clients follow only after `declare-successor`. The word is a flag in the
row of the restore, so another restore of all keys takes it away. The nodes keep the origin to themselves until then, which also
holds back clients of 0.6.0. A new client does not follow a cluster of 0.6.0, which cannot be declared.

| Option | Why not |
|---|---|
| `--drill` on the restore | Forgetting it would do the harm. Forgetting the new step only leaves clients with an error that names it |
| A flag on `init --restore` and `job promote` | It saves a command, but is given before the data can be checked, and is copied into a drill's script with the rest |
| The take-over of the schedules | Some clusters have none, and it is a decision about the collection |

**Tests.** `DisasterTest.aClientThatIsCutOffFromItsClusterDoesNotLeaveItForADrill`, `clientsKeepTheirWritesThroughADrillAtOneOfTheirAddresses` and
`aSuccessorIsDeclaredOnlyOnceItIsRestoredAndStaysOneUntilThatIsUndone`.

**Cost.** One more step in both runbooks. Whoever keeps to the old ones must restart their applications.

## Two successors

**Found by** reading. An operator can declare two clusters, since neither knows of the other. A client took the first that it reached.

**Fix.** Before it moves, a client asks every other cluster that it has met at its addresses. If two are declared, it follows neither, and its error names both.
Only the client changes, so it works with nodes of 0.7.0. The test is `DisasterTest.aClientThatReachesTwoSuccessorsFollowsNeitherUntilOneIsUndone`.

**Cost.** One more round of calls before a move.

**No fix is possible** where two clusters restore from copies of a collection, and each client reaches only one. Each side then sees exactly a right recovery.
The same holds for groups of empty nodes that never hear of each other: to each, `init` is that of a whole deployment.

**Second fix.** `declare-successor` claims the succession in the collection that was restored, and is refused if another cluster has the claim. `--undo` gives it back, and
`--take-over` takes it from a cluster that is gone. Claims are numbered files that are created only if absent. They lie in `holds/`, where a standby may already write.
The test is `DisasterTest.aCollectionHasOneSuccessorAtATime`. A cluster with a node of 0.7.0 neither makes nor reads a claim.

| Option | Why it lost |
|---|---|
| The collection's owner as the claim | A standby may not write the log, and a declaration by mistake would stop production's backups |
| Refusing when the claim cannot be made | The disaster may have taken the collection, and the runbook promotes without it. A cluster that cannot reach it cannot tell that from a rival's claim |
| Taking the same addresses as proof that the earlier successor is gone | Two sites may use the same names |

**Cost.** A recovery that is done over needs `--take-over`. The fault test declares one new cluster after another, so it now gives that. A store that hangs delays the command by 5 s.

**Third fix.** Without a claim the operator's word stood, so a second cluster was declared while the store was away. The second row above was a wrong choice: a cluster cannot
tell a lost collection from a hidden rival, but it can refuse in both cases, and leave the word to `--take-over`. Two more triggers went with it. An unmounted share looks empty and
took a claim that no rival saw, so the collection's id is checked first. And the collection's place was only in the job's row, which expires; it is now in the origin's row too, in a
field that 0.7.1 ignores. `--undo` still works without the collection. The tests are `DisasterTest.soHasOneThatTheSecondCannotReach` and `soHasOneWhoseRestoreIsNoLongerOnRecord`.

**Cost.** One more flag in a disaster that took the store too, or on a standby that may not write `holds/`.
