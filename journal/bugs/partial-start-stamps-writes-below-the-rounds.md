# After a partial start with clocks gone back, rounds missed writes

**Found by** reading, in 0.5.0. A developer reproduced it in the simulator.

**How it showed.** Twelve nodes lost power, and their wall clocks went back an hour. Seven started, whose logs had been idle for
15 minutes. After the holdover they stamped a write below the last round, and below writes that had been acknowledged before the
power cut. A restore of a later moment lacked it.

**Cause.** Cluster time resumed from the logs of the nodes that answered, plus the ten minutes that they had waited. Rounds leave
idle ranges out, so only the absent nodes knew how far time had got.

**Fix.** Each member of the timeline saves cluster time every 15 s, and a node's rough clock starts from there. A timeline is
outlived only with a majority of its members present, and one of those kept its clock until the timeline stopped. Nobody stamps a
write more than 574 s after that, and the new timeline starts at least 585 s after it.

**Test.** `PartialStartTest`.

**Wrong guesses.** Three attempts did not show it. All five voters of the metadata group must be absent, since it logs each round's
time. And the comparison of replicas logs an entry for each page, so the nodes that start must lead no range.

**Cost.** Up to seven nodes replace one small file every 15 s.

**Left.** The proof needs that member's disk to have taken the write, and not to have been rolled back.
