# The large runs that were not made

**Plan.** Rehearse on 12 machines, fix what broke, then run Larkspur and the 1,000 nodes side by side on 247 machines.
The rehearsal ran. The request for the large cluster was refused for lack of machines, and so were requests for 27, 26,
10 and 4 over the next 40 minutes. It would have been wiser to spend the first slot on a larger run.

## What limits a node on virtual machines

We expected the store. It was packets. With 10,000 connections each carries about 115 operations a second, so nothing
batches. On 2-core nodes at 3,300 operations a second, the tunnel and the kernel's network work took about 0.9 of a core,
and the node's own threads about 0.5. The same nodes served 19,200 a second each from 8 clients, though with a deep
queue. Busy machines also lost up to a third of a core to the host. Write p99 sat at 52 to 55 ms in most windows, which
suggests the host's CPU quota; that was not confirmed. Nothing in the product was changed for this.

## What was changed

| Bottleneck | Change | Evidence |
|---|---|---|
| New ranges stayed on three nodes | [Spreading](spreading-ranges.md) | 50,000 to 190,000 keys a second on 12 machines |
| Late answers set off a storm of probes | [Pacing](leader-searches.md) | Read from the code. The overloaded run was not repeated on machines |
| An idle node listed all its replicas every second, about half of its CPU | With thousands of replicas, every few seconds | From 6.6% and 6.8% of a core in one run, to between 3.3% and 5.0% in two |

## What is still open

- **Cold clients on a slow cluster.** With 60 starved nodes, four clients timed out on 68,000 operations, fewer and fewer
  over five minutes, long after the nodes looked healthy. Some of the errors say that there was no route. We think that
  the first fetch of all routes failed, and that the clients then found 14,000 routes one call at a time. That fetch now
  retries. Lookups are still serial, and a node that holds the key answers only with its own ranges.
- **Starved metadata.** The group changed leader about 25 times in ten minutes of that run. A one-second lease does not
  suit processes that wait seconds for a core. One `backup create` gave up waiting.
- **Queues.** The one sample of export queues in that run showed up to 498 on a node, but a median of 0 and none running.
  It was not explained, and may have fallen just after a change of coordinator.
- **4.2 s with the metadata group down,** in the simulator, was not looked into.

## Mistakes

The first simulated run of 1,000 nodes stopped at the simulator's limit of 50 million events, which is meant to catch
livelock. It was repeated with a higher limit, from a throw-away driver that is not in the repository. The script for
the 60 nodes deleted the collection taken under faults after checking its fingerprint, so the slow backup was restored
in its place. An earlier run with 24 nodes did restore a chain taken while a zone was killed, and matched both the
fingerprint and the clients' record.
