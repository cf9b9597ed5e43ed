# Drills

## The problem

`backup verify` reads a collection, and `fingerprint` can compare it with the cluster. Neither runs the code that a disaster runs, and neither says how long that takes. A team that wanted
both wrote a script: start nodes, restore, take two fingerprints, delete the nodes. Such a script leaves decrypted data when it is killed, fails on every key that has expired since
the backup, and brings the source's schedules into its nodes.

## Where the nodes run

| Option | For | Against |
|---|---|---|
| `local start`, a process for each node | Exists | Its nodes are made to outlive the command. `--key-command` would stand on their command lines, which every user can read |
| In the command's own process | A kill ends them | Nothing deletes their folder after SIGKILL. A serving node or a worker cannot share its heap with them |
| **One child process, inside a shell** | The order comes through a pipe, and the child ends when the pipe does. The shell runs `rm -rf` after it, whoever died and how. The command, a worker and a node all start it alike | Three nodes share one heap and one compiler |

Only the last was built. A power cut, or SIGKILL to the shell too, still leaves the folder. So each drill locks a file in its own, and deletes the unlocked folders beside it.

The nodes form a blank cluster and run an ordinary restore of keys, not `init --restore`. So the source's schedules, users and settings never arrive, and no rule has to keep them idle.
The price: a drill decodes that configuration, but does not apply it.

A restore leaves a hold that lasts a day, and the nodes die without ending their jobs in order. The child deletes its holds as it exits, and the parent does if the child was killed.

## The comparison

Scanning both clusters side by side would be simplest, and would name the key. But it pulls every value through the live leaders as unthrottled reads, and holds no history.
So the cluster runs its fingerprint job, which now takes a span, and does so before the restore, while it still has the moment. The scan runs only after a difference, to name the key.

Keys that expire between the backup and the drill are rightly missing from the restored nodes. The live job cannot leave them out, since the time at which the restored nodes
will be hashed is not known yet. Leaving out every key that has a deadline would prove nothing about them. Fingerprints are sums, so if the two differ, the child reads the chain once more and adds the keys that had expired.

A moment that the cluster no longer retains is restored all the same. It passes only against a recorded fingerprint, since a drill that compared nothing must not look like one that did.

A restore goes round a missing file where it can, and a sample may not touch it. A drill therefore first lists the files of the whole chain.

## On a schedule

The metadata leader runs the same `Drill`. Only the restore is a task for the schedule's crew, so a worker still needs no access to the cluster. The leader chooses the spans, and hashes them first.
Letting the worker choose by its own disk would need no `--drill-sample`, but the cluster could then hash only after the restore, when the history may have gone.

Beside a serving node the restore is one node at nice 19 and idle disk priority, with 256 MiB at 16 MiB/s and a heap of 512 MiB, and is first in line when memory runs out. Its time says nothing, so it gives no
estimate. Its effect on that node's latency was not measured. It stays in the node's session, since with autogroups Linux weighs sessions equally however nice they are.

A failed drill keeps its spans for the next one. With a new random sample, the retry an hour later would nearly always miss the fault and clear the alert.

A leader that dies cannot call its task off. So a restore stops when nobody has asked about it for a minute, and the next leader begins anew.

## The estimate

The drill runs as many nodes as there are replicas, so its machine does all the work that a real restore spreads over the cluster. The estimate is the drill's own time, with the loading
scaled to all data and divided by the cluster's machines. The loading is timed over the second half of the bytes.

Measured at **1.5 GB**, not at the 20 GB of the target, which the disk did not allow: three nodes on the same four cores, encrypted, from a folder, one run each, on a machine with a load of 85.

| Restore | Took | Estimate for all |
|---|---|---|
| Sample of 1.4% | 3.9 s | 101 s |
| Sample of 14% | 9.0 s | 18.8 s |
| Sample of 40% | 10.9 s | 16.8 s |
| Whole drill | 12.3 s | 12.3 s |
| `init --restore` into three processes | 17.9 s | |

With one node and 3.2 GB, a third of the data gave 9.5 s, the whole drill 8.8 s, and `init --restore` took 11.9 s.

A tiny sample is still far off: all of it is warm-up. Both whole drills were too quick, by 31% and 26%. Their nodes ran on the parallel collector, chosen for its throughput, which real nodes do not use.
With the nodes' own collector, the first case gave 8.5 s against a real 10.6 s, which is 20% short, at a load of 67. That is one run, so noise may explain as much as the collector does.
The rest may be that three processes each compile the same code, which would fade with size. That was not checked, and nor was the division by machines.
