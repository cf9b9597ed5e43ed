# The metrics missed most errors that Redis clients got

**Found by** the tester of the metrics. After dozens of `NOPERM` replies on a node's Redis port, its counter of errors stood at one.

**Cause.** Only the native port counted. So no metric showed what the gateway refuses by itself, such as `NOPERM` and `OVERLOADED`, nor
the `UNAVAILABLE` of a command that finds no leader.

**Fix.** `stillframe_redis_errors_total` counts every error reply, and the dashboard shows it. It is a counter of its own, since one counter
for both ports would count a leader's error twice.

**Test.** `SecureConsoleTest.errorsThatRedisClientsGetAreCounted`.
