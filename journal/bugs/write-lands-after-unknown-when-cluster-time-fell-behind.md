# A write landed after `UNKNOWN` once cluster time had fallen behind

**Found by** the tester of clients through failovers, before 0.6.0 was released.

**How it showed.** A Java client stayed open while all nodes rebooted with wall clocks 8 s slow. Later a put was delayed past
its timeout. A read showed the old value, a newer write was acknowledged, and the put then overwrote it.

**Cause.** A write [expires by the client's estimate of cluster time](unknown-write-lands-after-the-read-that-settles-it.md).
That estimate ran on through the outage, and never goes back. Cluster time had lost the outage, so each write outlived its
timeout by the difference, for an hour.

**First fix,** since [replaced](write-lands-after-unknown-when-the-greeting-was-slow.md). A node whose hello is below what the client reckoned before it connected gets a clock of its own, as after a `FUTURE`
refusal, until it has caught up with the estimate. All connections are new after such a reboot. A write that was under way at the
reboot must keep its expiry, so its deadline moves by what the cluster has lost.

**Options that lost.** An earlier expiry for the retry could drop its receipt while the first attempt can still land. Setting the shared estimate back would blind a multi-get to a suspension, and let a follower of restores
accept its former cluster's timestamps.

**Tests.** `EndedWriteTest.noAttemptLandsAfterUnknownOnceTheClusterHasRestartedWithSlowClocks`, and the test after it.
