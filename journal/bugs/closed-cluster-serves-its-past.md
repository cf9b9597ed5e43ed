# A closed cluster served its past

**Found by** the testers of switchovers and of the clients' record, in 0.8.0.

**How it showed.** A former source answered `ASOF` reads and the next page of a scan, also to a user whom the successor had revoked. Beside a held key it answered fresh scans too, with stale values.

**Cause.** A fence hid only the times from its start on, and one that waits for a transaction had no start yet.

**Fix.** Where the present is refused for the cluster's role, [all times are](../one-role.md#reads-of-the-past). Feeds and `top keys` go by the role too. Only the results of committed transactions are still read.

**Tests.** `ShutClusterTest`, and `ShutCheck` in the `switchover`, `rejoin`, `recovery` and `free` scenarios.

**Cost.** Reads of the past wait out a switchover's pause. A coordinator of an earlier release cannot read results in a closed cluster, and answers `UNKNOWN`.
