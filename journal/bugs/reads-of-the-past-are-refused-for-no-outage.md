# Reads of the past are refused for an outage that never was

**Found by** the tester of leaders and placement.

**How it shows.** One wall clock is a minute ahead, and another node restarts. For 30 s, a read as of the seconds round that restart gets `UNAVAILABLE` if it meets a key that was alive then and has expired since. `status` has no warning.

**Likely cause.** A restarted node takes the latest wall clock for a possible lag until a peer vouches for the time. `ClusterClock` remembers that for 30 s, though cluster time never jumped, and `LagScreen` then judges deadlines by the present.

**Open.** Forget the lag when the doubt ends without a jump, and screen only reads whose time the node chose.

**Test.** `RestartBesideWrongClockTest`, which is expected to fail.
