# Every replica of a range is taken out of service

**Found by** the simulator, in one of 2,400 seeds, of which two in five make one node misapply writes.

**How it showed.** Two ranges ended with three different running hashes, and never served again. There were two causes.

## A wrong leader was copied

A trace of that seed confirmed the guess. Node 1 was down, node 3 needed a copy, and node 2, which misapplied, led. It sent its state at
index 66, having been compared up to 30. Node 2 then misapplied once more, which gave the third hash.

That second error was luck. Without it, the leader and its copy were a majority: in a directed test they condemned the one right replica
and overwrote it.

| Option | Why not, or why |
|---|---|
| No copy without a comparison, unless an operator allows it | A leader cannot know that it differs. Every range with one node down and one replica behind would stop, and one whose followers both need copies would always need an operator |
| The copy goes, but is no witness | Chosen. It is stored as second-hand, and splits, merges and further uncompared copies pass that on. A majority of other replicas, the agreement of all voters, or an operator ends it |

So the third replica's return now starts a dispute, and destroys nothing.

**What remained.** Until that return, the copy holds the leader's error as the leader does. If the third replica needs a copy too by
then, nothing is left to compare with, and the error stays. So [baselines](uncompared-leader-is-copied.md) have replaced second-hand copies.

## Choices had no order

`range trust` sent a verdict straight from the chosen node. With two at once, each replica lost to the other's verdict. The command refused
a replica that was marked as differing, so nothing led back. Losing the chosen node before it had been copied was the same dead end.

| Option | Why not, or why |
|---|---|
| The choice is a log entry | A replica that differs applies nothing, and a range that waits for a copy commits nothing |
| The latest timestamp wins | It must be stored on every replica, and does not order a choice against a majority's verdict |
| The chosen replica must become leader, and verdicts carry their term | Chosen. Elections are the order, terms are stored already, and that replica has to lead anyway to be copied |

A trusted leader does not make way, so the second of two choices is refused. A replica that was said to differ can be chosen, after it has
given a trusted leader two seconds to object. The options were reasoned about, not measured.

At first the chosen replica was trusted as soon as it led, and gave its verdict up to half a second later. In two seeds the
range never served again; in the one that was traced, the lead went back to the wrong replica each time. The chosen replica now stays in
dispute, and so moves no lease, until its own verdict. Only in a range that commits nothing is it trusted sooner, so that it can be copied.

**Tests.** `RunningHashTest`: choices at once, choices amid random power cuts and partitions, the loss of the chosen node, and the uncompared copy.
