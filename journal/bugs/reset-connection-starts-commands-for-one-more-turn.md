# A Redis connection that was reset could start commands for one more turn

**Found by** `ClosingTest.aConnectionThatIsResetStartsNoMoreCommands`, in one of four full runs of the tests, at a load of 80.

**Cause,** by reading. The connection stopped its commands in `channelInactive`, which Netty queues as a task after the close. A reply that was queued before that task started the commands behind it.

**Fix.** They stop as the channel's close future completes, in the turn of the close.

**Test.** The same. It meets that order only by chance, and no test forces it.
