# The write metrics missed waits in the Redis gateway

**Found by** a tester who had 200 Redis connections set the same three keys, in three ranges. Its writes took many times as long as all
stages added up to, and the manual then blamed the client.

**Cause.** A write was timed from its first attempt. The gateway's own client keeps transactions in line for their keys before that, and
so does each connection's sequencer.

**Fix.** Both report their waits, which count as the stage `gateway` and in [`why-slow`](../why-slow.md).
`stillframe_redis_command_duration_seconds` has a command's whole time. Clients then waited 1,831 ms on average, and the stages added up to 1,934.

**Test.** `SecureConsoleTest.waitsInTheRedisGatewayAreCounted`.
