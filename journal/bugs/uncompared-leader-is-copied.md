# A leader that nothing can check is copied

**Found by** the simulator: `cluster` seeds 4684 and 7826, at b425f5b8, failed with "sound replicas differ".

**How it showed.** Both traces tell one story. The leader misapplied a write, one follower was away, and the other needed a copy. The copy went
uncompared, [marked as second-hand](every-replica-of-a-range-is-said-to-differ.md), and repeated the error. The absent replica returned and started a dispute.
The simulated operator chose a sound machine, which held the copy, and the one right replica was overwritten. In seed 4684 the
leader had been confirmed up to index 185 and was copied at 189.

**Cause.** A copy takes the leader's word for the entries since the last comparison. There are only a few of them, and the log still has them.

| Option | Why not, or why |
|---|---|
| Keep second-hand copies, and forbid choosing one | It would pass both seeds. But the wrong pair serves until the third replica returns, and for ever if that needs a copy |
| Never copy an uncompared state | A range that is being written always has half a second of uncompared writes. One node behind and another dead would stop all such ranges |
| Roll the state back with the versions' timestamps | It would survive a restart. But receipts, clears and restored files cannot be rolled back |
| The leader applies the entries a second time | The same machine may make the same error |
| Keep a snapshot of the last confirmed state, and send that | Chosen. The receiver applies the rest itself, so it is an independent witness, and the first comparison shows the error |

Only the first and the last were built. Second-hand replicas are gone: b425f5b8 is the last commit to have them in full.

**What it costs.** A node takes a snapshot of its store twice a second, and keeps each for a second or two. All ranges share them. They may keep
three flushed memtables on the heap, and 8 GiB of log or a quarter of the spare disk. Beyond that the oldest is given up.

**Where there is no baseline** the copy is refused, `status` says why, and `range trust --uncompared` overrides it. Four things make that rarer:

- A range stores whether its present state is confirmed, so an idle one needs no baseline after a restart.
- Splits, merges, changes of members and empty entries change no key, so a confirmed state stays confirmed.
- A new member can take a baseline from before it joined. That repairs a range with one dead node and one replica that has stopped at a bad block.
- Two replicas that agree are enough. At first a majority was needed, and in one of the first 120 seeds a range with four voters, two of them without data, stayed down.

In 600 `cluster` seeds the simulated operator had to vouch 74 times, often for several ranges of one seed. That is the price. Of about 15 cases that were
traced in an earlier build, nearly all had a leader that had restarted, and two followers that both needed a copy.
The `recovery` scenario had no such operator at first, and 5 of 120 of its seeds stalled.

**A wrong turn.** At first a state counted as confirmed while its hash equalled a confirmed one. But a write that is wrongly skipped leaves the hash
as it was. Confirmation now goes by index, and passes only over entries without data.

**Tests.** `RunningHashTest`: the copy, a new member, a restart, and the refusal.

## It waited for a check that could never come

**Found by** the simulator, whose seeds stalled until that operator was added to every scenario.

**Cause.** The leader waited even where every other voter had lost its data, or was behind the start of its log. No replica could ever have
confirmed it, so the operator knew no more than the node.

**Fix.** Where no baseline will do, the leader is copied as it is once each other voter is lost, behind its log, or has just abstained. A node without the
range abstains only if it has no parent that can still apply the split. A member that is taking a baseline is waited for, since it will be a witness. The simulated operator is gone.

**Why it still waits for a voter that is only down.** That voter may hold the one right state. A copy would give the leader's error two votes, and
the right replica would be overwritten on its return. If the copy's vote were discounted, the wrong pair would still serve until then. Nothing on the
running nodes tells this case from a sound leader. `status` names the steps that end the wait.

**In a mixed cluster** no message is new. A leader of 0.7.0 waits as before, and so does any leader for a node of 0.7.0 that lacks the range.

**Tests.** `RunningHashTest`: `itNeedsNoWordOnceNoVoterCouldEverConfirmIt` and `butWhileOneCouldItWaitsAndSoItsErrorIsFound`.

**Cost.** An error in such a leader's last writes now spreads without an operator's word. The node logs each such copy.
