# Real clients, and a new operator's first day

**Redis clients.** `redis-cli`, `redis-benchmark`, Jedis, Lettuce, node-redis, ioredis and redis-py all worked with their defaults at the first try. The replies that the gateway is held to had been recorded from Valkey once; now a test replays them against a live Valkey 9.1 and against a cluster, and another fails if a command is in no transcript. `INFO` and `QUIT` were in none. Of the lines added, one differed: the error for `COMMAND COUNT` with an argument. Replies that describe the server, such as `INFO`'s text, are not compared.

**YCSB.** Workloads A to F ran once on three local nodes: 100,000 records, 50,000 operations each, 32 threads, with YCSB checking the values that it reads. Every operation succeeded. The rates were 3,306, 5,615, 7,012, 6,292, 1,555 and 3,778 operations/s, at a load average above 100 on 32 cores, so they say nothing of speed.

**`init` just after a start.** `local start` once failed because the node that forms the cluster "could not reach" itself. The first suspect was a process left over from `local stop`. In fact a node polls its join list, itself included, as it starts, and a refused connection is remembered for 100 ms. A simulator test reproduces that with the other nodes' addresses; the case of its own was found by reading. `init` now tries for five seconds. `local stop` had a fault too: it returned when a process lost its command line, which is before its ports and files are free.

**Following the guides** with TLS, under light traffic: a rolling restart, a renewed certificate and two replaced nodes gave no client error, and a restore after a lost majority gave the old fingerprint. What tripped:

- `init` typed right after `node start` was refused. It now waits up to ten seconds for a node.
- `status` lists a node that has just stopped as live, with no range under-replicated, so the guide's test for going on with a rolling restart passed too early. The guide now says to ask the restarted node.
- The guide had no steps for a lost majority, and the error then claimed that reads and writes go on.

Key files may have any line ends and surrounding spaces. A certificate with a space at the end of each line is refused by name; that is Netty's reader, and was left so.
