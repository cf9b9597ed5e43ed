# Known limits that were looked at again for 0.8.1

A model went through the known wrong answers of the core. None of these parts is fixed. All verdicts are by reasoning, unless they name a run.

| Limit | Verdict |
|---|---|
| "Now" and stamps are early during a probation, or beside one slow clock | **No fix that keeps writes going.** A stamp is either the saved time, which is early after a real outage, or the wall clocks', which is ahead for good if they are wrong. The nodes see the same in both cases. Refusing only `SF.NOW` would leave the stamps, and stop snapshot reads that are right. [One lasting lag](reboot-beside-a-cut-off-node-believes-a-jump.md) is fixed |
| A node that was cut off for long restarts time for rebooted ones from its lower bound | **Not tried.** One simulated cut of 25 minutes, with three nodes, left a lag of 2.1 s, which is 0.16% of the cut |
| After a slow standby's promotion, keys outlive their deadlines | **Not tried.** A round of expiry at the promotion cannot cover keys whose deadline comes later. Only moving time would, on another cluster's word |
| A pause that is hidden from half of a range's replicas stamps writes out of order | **No fix within a range.** That majority is in just the state of one that never paused. Only asking most of the timeline for every stamp tells them apart, at a further round trip for each write |
| A pause that is hidden from a leader and a gateway serves a user who was just revoked | **No fix without a round trip,** for the same reason: each request would have to ask the metadata group |
| A restored cluster takes one in 49 timestamps of an unrelated history for its own | **A new feature.** A timestamp is one number, and histories outnumber its spare values. The cure is a token with the history's id, as cursors have |
| It takes untagged timestamps for its own | **No fix.** One from before finalizing equals a time from a program's own clock, which must be accepted |
| Most disks are rolled back together, or an old image runs with `--single-node` | **No fix** if no newer record is left: the state is one that the cluster really had. **Not tried:** comparing with the newest backup at a start, which would make starts wait for the store |
| A repair loses a window's writes, or keeps a refused one | **No fix.** Only the destroyed disks knew |
| A repair cuts transactions and imports | **Not tried.** Undoing the other parts needs the transaction's id in every stored version |
| Nodes that were falsely declared destroyed serve on, and can finish a feed's pass | **No fix** for serving: they hear nobody, and are a majority of their ranges. **Not tried** for the feed, whose cursor would have to name who continued it |
| A node of 0.7.1 has that release's bugs | **No fix** but upgrading it |
| Going back can erase what a repair needs, and a standby promoted on 0.7.1 loses its tiers | **Not tried** |
| The native protocol checks no host names | **A new feature.** All nodes may share one certificate, so it needs one for each host, and a way to move to those |
| Disks, logs and crash reports are plain | **A new feature** |
| A crash loses the last five seconds of the audit log's count of refusals | **Not tried.** An exact count needs a sync before each refusal, so a stranger could keep the disk busy |
