# Idle connections used up the open files, and stopped nodes

**Found by** the tester of stress, in 0.5.0.

**How it showed.** With a limit of 4,096 open files, idle Redis connections took them all. Each node stopped when its log or
store next opened a file.

**Cause.** The limit on Redis connections ignored that on open files, and the native port had none.

**Fix.** `OpenFiles` divides the limit among the store and the three ports, and leaves a part for the log. Nodes and
operators get in however many applications there are.

**Tests.** `OpenFilesTest` and `ServerConnectionTest.clientsBeyondTheLimitAreRefusedReadersFirstAndNodesNever`.

**Cost.** A node with a low limit on open files, or a small heap, takes fewer clients.
