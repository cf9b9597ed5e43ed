# A rollback ran after its command had failed

**Found by** a tester of restores, on real processes.

**How it showed.** The one node in `--addr` restarted in the first seconds of `restore --replace`. The command said "no node serves", as if it had sent
nothing. The rollback then erased writes that were acknowledged after that.

**Cause.** `Remote.call` reported its last failure, and forgot that an earlier attempt had been sent. `LeaderLink` answered `UNAVAILABLE` for calls that it had passed on.

**Fix.** An `Errand` remembers that an attempt may have arrived. The command then asks for [its receipt](../operators-calls.md) for 30 s, also while no node serves, and
otherwise says that the job may or may not have started. Only the leader's own refusal ends that doubt. `LeaderLink` answers `UNKNOWN` for what it has passed on.
A command that fails after a change, such as `node drain` while it waits, says that the change stands.

**Mixed cluster.** The new command line remembers with any node, and finds the job by its request id. A node of 0.7.0 that loses its leader still answers `UNAVAILABLE`, so
without permits that answer is doubted too.

**Test.** `RemoteTest`, `LateCommandsTest.aJobThatMayHaveStartedIsNotReportedAsRefused`, and the simulator's `commands` scenario.

**Cost.** A round trip and two commits for each command. [The design](../operators-calls.md) has the options that were rejected.
