# The stall of a graceful restart

The goal is no stall over 100 ms. The first fault run on separate machines saw 111 ms as the median and 329 ms at worst,
and we guessed at a cold JVM. `bench/restarts` shows the slowest request of every five seconds around a restart.

At 50,000 operations a second, on three nodes of three cores of a busy machine, the stop itself cost 47 and 40 ms. The
stall came about six seconds later, at 138 and 121 ms, when the node was given a third of all leases within a second and
served them with code that had never run.

| Option | Result |
|---|---|
| Wait longer before giving leases back | Reasoned: the leader's code stays cold however long a node follows |
| Rehearse requests at start-up | Reasoned: every start pays, and the JIT compiles for traffic that is not real |
| **One lease, then twice as many every two seconds** | 98, 75 and 59 ms in the same windows. Built and kept |

The cost is that balance returns later: after 10 s for 16 leases, and 24 s for 1,300. A new metadata leader also starts
every node's allowance again, which delays only balancing. Failover and drains do not go through this limit.
