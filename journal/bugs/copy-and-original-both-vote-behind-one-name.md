# A copy and its original both voted behind one name

**Found by** the `addresses` scenario.

**How it showed.** A node's name led now to the original and now to a copy of its disk. The id voted twice in a term, or acknowledged writes were lost.

**Cause.** Peers checked a disk once, at its start. An original that had passed that check was dealt with again after its copy had taken part.

**Fix.** The copy's position leaps out of the original's reach first. See [moving nodes](../moving-nodes.md).

**Tests.** `OneProcessPerIdTest`, and the scenario.
