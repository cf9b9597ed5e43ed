# Several range loops

## The problem

One thread ran all of a node's replicas, and one applied their entries. A node took about 180,000 puts a second on three cores, and no more on eight.

## Options

Only the last was built. The others were weighed by reading the code.

| Option | What would be shared between threads | Verdict |
|---|---|---|
| Several nodes in one process | Nothing | Each has its own log, fsyncs, heartbeats and caches, and placement must learn that they fail together |
| Loops that own their replicas, and exchange messages | Promises, timelines, vouching, the table of replicas, tombstones, the log's cleaner, baselines | Each rule that one thread keeps for free becomes a protocol. A merge or a copy must first move replicas between loops. The simulator would see none of the new races |
| One loop that forks each large batch to helpers, and joins them | Little | Whatever is not forked stays serial, and each join waits for the slowest core |
| **Strands and barriers** | The end of the log, the outbox, the journal's commit and a few counters | Chosen |

A *strand* runs its tasks in order, beside other strands. A *barrier* is a task that runs alone: after every task that was given before it, and before every later one.
Each range loop is a strand, and has only the path of a plain write. All other code still gives its tasks to the node's loop, where they are now barriers. So it
sees what it saw on one thread, and new code is safe unless it asks for a strand. The store's writers are made in the same way.
