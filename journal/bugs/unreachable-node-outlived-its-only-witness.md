# The fault test expected a warning that no client was left to raise

**Symptom.** `unreachable-node` failed in the last check of 0.8.0. Node 2 gave its leases away at 16:09:32.6, called itself well at 16:09:45.2 while still cut off, and had two leases a second later. No client got an error.

**Cause.** The test's. A node learns that it is out of reach only from [Java clients that come through a relay](../relays.md), and the test did not see to it that there was one.

| Client | In the record |
|---|---|
| The load generator, which runs in turns of 60 s | Its write p99 was 1.96 s as the cut began, so it took a relay. Its turn ended at 16:09:35.09. The probation of 10 s ended 10.13 s later |
| Its next turn | It connected at 16:09:41, when node 2 led nothing |
| The recorder's Java client | No request took over 0.18 s until 16:09:45.4, so none of its ten keys was on node 2. Then one waited 1.43 s, which is the time to open a relay |

Nodes do not log relays, so who had one is inferred from these times. Starved cores and `NEEDED` are not needed to explain them.

**Fix.** For the length of this fault, one more Java client reads from every range (`visiting_every_range`). The check and its 15 s are as they were. The fault's recorded span now includes that client's start, about 25 s on busy cores.

**What stays.** A node whose relayed clients have all exited leads again after its probation. The next client that needs it waits up to two seconds, and the node gives way again.

**Tests.** Two cases of `OutliersTest` show both: the client stays, and the client leaves. The first fails if a client drops its relay once the leases have moved, and the second if a closed relay still counts.
With a client that stayed, a simulated node led nothing for all the four minutes that it was watched: `Standbys` keeps asking for the voters of the ranges in use, so the relay never counts as unused.
