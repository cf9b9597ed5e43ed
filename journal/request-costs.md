# Pinning what a request costs

0.7.1 gained a sync for each write and a round trip for each get, and every test passed. Only a benchmark on a quiet machine showed it, after the release.

| Option | Verdict |
|---|---|
| Bound a request's simulated time | Says that something is slower, but not what. A change of thread is lost in the noise |
| Count all events while one request runs | Heartbeats and ticks fall in between, and work that overlaps counts as much as work that delays |
| **Follow causes** | Built. Each task, frame and timer of the simulator carries the `Trail` of the task that made it. At a join that is the last to arrive, so the answer's trail is the critical path |

Which branch arrives last depends on the delays, so they are fixed while trails are followed. A request that shares a batch with the nodes' upkeep loses its trail.
So the test sends 31, takes the usual path, and demands that two in three took it.

## The counts when they were first pinned

| Request | Syncs | Frames, Java | Frames, Redis | Changes of thread, Java | Redis | Timers |
|---|--:|--:|--:|--:|--:|--:|
| Get | 0 | 4 | 6 | 3 | 4 | 0 |
| Put, or conditional write | 2 | 6 | 8 | 9 | 10 | 0 |
| Transfer between two ranges | 6 | 12 | 14 | 23 | 24 | 0 |

Two of a put's frames and two of its changes of thread [ask the time](heard-stamps.md). A transfer's question is not on its path. The commit wait needs no timer where
replication takes longer than the bounds are wide, as it does here.

The planted bugs `log-syncs-once-more` and `decision-asks-the-time-again` are both caught, through Java and through Redis.
