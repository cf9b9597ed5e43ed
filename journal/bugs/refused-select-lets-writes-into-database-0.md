# After a refused `SELECT`, a library wrote into database 0

**Found by** a review of the wrong answers of 0.7.1, with ioredis 6.2.0 on real processes.

**How it showed.** An application had `/1` in its URL. Its `SET` overwrote another application's key of the same name.

**Cause.** The node refused `SELECT 1`, and stayed on database 0, as Redis does for a number that is out of range. ioredis only logs that error. Redis has
sixteen databases, so few of its users ever meet this.

**Fix.** After any refused `SELECT`, the connection's commands on keys get `ERR` with the remedy, until `SELECT 0`. Reads too: they would return another
application's values. Closing the connection lost, since the library would reconnect for ever and never show the reason.

**Test.** `RedisMeaningTest.aConnectionThatAskedForAnotherDatabaseTouchesNoKeyOfThisOne`.

**Cost.** A program that probes for databases must send `SELECT 0` afterwards.
