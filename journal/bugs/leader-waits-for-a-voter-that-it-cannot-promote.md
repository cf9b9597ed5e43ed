# A leader waits for a voter that it cannot promote

**Found by** `feed` seed 5 at 00babb3e, once [no simulated operator vouched for leaders](uncompared-leader-is-copied.md) any more.

**How it showed.** A range served nothing for good, with all nodes up. One of its voters had been replaced, and another needed a copy.

**Cause.** A leader whose state is unconfirmed sends no copy while some voter might still confirm it. It counted a learner whose promotion was logged.
But a learner confirms nothing, and the promotion could not be committed without that copy.

**Fix.** Such a member counts only if the range can commit without a copy.

**A mixed cluster.** Only the leader decides this. One of 0.7.0 waits for `range trust --uncompared`.

**Test.** That seed, which `FeedSimulationTest` runs. It reaches this state only with that commit's timing, and no directed test does.

**Cost.** The leader can now send a copy of a state that nobody has confirmed, where it used to wait for good. It also counts the logged voters each time that it looks for a witness. Not measured.
