# Warming a standby up

**The problem.** A standby has never run the code that serves requests. The first switchover to it paused for 1.8 to 3.5 s, against 0.3 s later, and clients refused transfers for about ten seconds.

**How we knew that it is the compiler.** The threads' CPU, sampled every 2.5 s. In a cluster's first half minute of traffic, C2 took 1.4 to 1.9 of the 8 cores that three nodes got, which is some 20 CPU-seconds a node.
Until it is done, the code that it has yet to reach runs with profiling or in the interpreter. The opening's answer waits behind the clients' backlog, so that counts as pause too.

## Options

| Option | Verdict |
|---|---|
| Send the standby a copy of the traffic | The fence refuses it, so only the refusal is compiled |
| Let a client with the job's token through the fence, and undo its writes as a round | The truest profile, and warm caches. But it adds a token to every request's wire and log format, and a hole in the fence on every request's path |
| The JDK's cache of method profiles | It needs a training run under load for each build and JDK, at install time |
| One scratch node | It never replicates, confirms a read or sends a prepare, and the compiler leaves out what it has not seen |
| **Three scratch nodes inside the node's process** | They share the JVM's code and nothing else, so no bug in them can touch a key |

Only the last was built. The scratch nodes take a sixteenth of the heap each, which a standby's idle budgets cover. They listen on loopback, with new certificates if the node has TLS, and can open no collection.

**When.** A switchover asks for it if the source serves 1,000 requests a second for each of the standby's nodes, and waits. A failover cannot wait, so a standby also warms up unasked, ten minutes after its metadata leader's start.
Doing it at every node's start would help restarts too. It was not done: a restarted node must catch up, and has no core to spare for a minute. It ends when the compilers are quiet after 100,000 requests, or after 60 s, or within 5 s of the cluster's opening.

**What failed.** The first traffic was one closed loop for all kinds. It made 64,000 requests in a minute, and we suspect that its lines all came to wait for the hot accounts. Transfers now have lines of their own.
The warm-up's threads are nice, but its compiler threads are not. With both clusters on the same nine cores it raised the source's write p99 from 0.1 to 7 s, so give the two sites cores of their own in a trial.

## Measured

`bench/drill switchover --nodes 1 --keys 100000 --ranges 100 --rate 6000 --switches 1`, with everything on three busy cores, one run each. A heap of 500 MB turns the warm-up off, and 530 leave it on.

| | Cold | Warmed for 60 s |
|---|--:|--:|
| Pause | 2.49 s | 1.17 s |
| Of that, opening | 1.74 s | 0.32 s |
| Slowest request | 5.0 s | 2.3 s |
| Write p99 in the second window of 5 s | 2,720 ms | 375 ms |
| The new source's cores in its first 15 s | 1.7 | 1.2 |

The compiler still works after the opening, at about half the rate, since real traffic takes branches that the warm-up did not.

**Not warmed:** the Redis gateway, the paths between several range loops, and the store's caches. The relayed keys are in memtables, but a key that is only read comes from the disk once.

### Ten switches

`bench/drill switchover --cores 0-4/0-4/0-4/5-9/5-9/5-9 --client-cores 10-11 --keys 300000 --rate 3000 --between 4`: 700 ranges and 9,000 operations a second, on a machine with a load of 120. Other programs took up to half of the first site's cores.
Before any switch, that site could not keep up with the hot accounts at 18,000, and nine cores of an earlier run served about 40,000 of 57,600. So the target's rate was out of reach.

The warm-up took 52 s. The pauses were 1.56, 2.34, 0.63, 0.62, 0.61, 0.39, 0.52, 0.43, 0.65 and 1.39 s. Opening took 0.17 s the first time, and no request failed from the first pause until the tenth.
The first two pauses spent 1.3 and 2.1 s on pausing and the last pass, where later ones took 0.3 to 0.6. That code is cold too, once in each role, and the warm-up does not run it.
There were 5,239 refusals: while the cold source started, and after the tenth switch. There the first site's nodes got 2.4 of their five cores, none of which was idle.
