# A cluster's first backup

**Problem.** On 60 machines the first backup took 5 s to get its timestamp, and had the worst window in those seconds. The
second had neither.

**Cause.** The S3 library's first use. We logged the classes that each node loaded during a backup, and its threads' CPU
time, with three nodes and 56 MB on a crowded machine, one run each. The coordinator paid first, and then every other node
as it looked for the backup's mark, at a low priority. The timestamp is taken after both.

| On a node that does not coordinate | Classes loaded | CPU-seconds | Seconds to the timestamp |
|---|--:|--:|--:|
| First backup to S3 | 2,900 | 8.0 to 8.2 | 8.3 |
| Its second | Under 40 | 2.1 to 2.6 | 0.5 |
| First backup to a directory | 170 | 1.8 | 0.4 |
| First to S3, after the change | 430 | 2.3 to 2.9 | 0.8 |

**Change.** As it starts, a node makes each kind of S3 call once, answered from memory (`S3Rehearsal`).

Beside traffic, on [the governor's quiet setup](governor.md#figures) with a stand-in store on loopback, three runs each:

| | Seconds to the timestamp | Worst second's write p99 in the first eight, ms |
|---|---|---|
| Without the rehearsal | 4.2, 2.4, 2.2 | 42.8, 18.2, 18.9 |
| With it | 0.5, 0.4, 0.5 | 18.4, 11.1, 13.4 |

A later backup's seconds were near 6 ms, so **a first backup still costs more**. The nodes had been up for only 20 s, and the
export's own code is still compiled under traffic. Apache's request path, TLS and the search for credentials are not
rehearsed, since they need a network. Every start pays the rehearsal's CPU time, also on a node that never uses S3.

| Option not taken | Why |
|---|---|
| Asking the nodes while the coordinator opens the destination | It halves the wait, and leaves the work under traffic |
| Rehearsing only if a schedule names S3 | It misses a first backup by hand |
| The JDK's ahead-of-time cache for nodes | It needs a training run of a whole node for each JDK and set of jars, and [saved only a sixth of the compilers' work](lease-moves.md#an-ahead-of-time-cache-for-nodes) |
