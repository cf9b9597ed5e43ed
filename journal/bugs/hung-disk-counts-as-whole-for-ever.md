# A node with a hung disk, or that nobody could call, counted as whole

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** `status` showed no under-replicated range, so the runbook allowed the next restart, which stopped the
ranges.

**Cause.** A node that reported to the metadata leader was taken to hold usable replicas. So was every node when a term
began.

**Fix.** `Fitness` counts a replica only on its leaseholder's word that it has data, keeps up and is not in doubt, and
on its own node's word that it can go on. Unknown means no. The status, repairs, drains, removals and a damaged node's
turn all ask it.

**Tests.** `FitnessTest`. The simulator's `WholeCheck` kills a node as soon as the status is whole.

**Cost.** Ranges show as under-replicated for a moment after an election or a split. A node with lagging followers lists
its replicas at each report.

**Wrong turns.** The first version went through the ranges in the directory, and so overlooked a half of a split that
had never had a leader to report it. `WholeCheck` found that in about 3 of 1,000 seeds. Such a gap now counts as short
(`DirectoryTest`). One more seed was the check's own mistake: an old disk was noticed after the healing, and the check
killed a second node 0.6 s after that one had lost power. It now gives the status the same 2.5 s after any node's end as
after the healing.
