# Comparing replicas

**Problem.** Checksums on blocks and log records find damage only in what is read, and never find a replica that a bug
or bad memory made different. Something has to read cold keys, and compare them across nodes.

## Options

These were reasoned about, not measured.

| Option | Why not, or why |
|---|---|
| A log entry that makes each replica hash its whole range at that index | It pins a snapshot for as long as 512 MiB take to read slowly |
| A running hash of applied entries | It is nearly free, but proves only that the logs were equal, and reads nothing from the disk |
| Hash one page as of a sealed timestamp on every voter | Chosen. It holds nothing between pages, and its position is a key, so splits and merges need no handling |

It compares each key's newest version. Older versions are left out, since nodes collect them at different moments and
they are gone within hours. The metadata group's rows and clients' receipts are not compared either.

## What the first version got wrong

- It read through the export queue. A low `export.rate` or a hung job then stopped it, and its pages counted as exports
  for the adaptive throttle. It now has one low-priority thread and a rate of its own.
- The export queue also catches every exception, so a damaged block made the comparison skip that page for ever, in
  silence. Damage now stops the node, as it does under a client's read.
- It began at the first key after each restart, though one walk can take weeks.

An export that meets damage still only moves to another replica. A backup reads everything on all nodes at once, so it
could make two holders of a range set their data aside in the same minute. The slow walk meets damage one node at a time.

## Evidence

`ReplicaAuditTest` changes one store behind its log's back, on the leader and on each follower. `LatentDamageTest`
flips a byte of a real file that no client reads. In the simulator the
comparison always runs, and any difference that it reports fails the seed. Discarding a replica at a random moment is
one of the simulator's faults: 400 seeds with 1,114 of them passed.

## Its cost when idle

Three nodes with 4,000 small ranges each, on a machine with a load average of 67 to 140, in windows of 20 s. With one
step a second a node used 7.4% and then 6.0% of a core; with one step in 16 s, 6.8% and 4.9%. That is too much of the 5%
that an idle node may use, so a step is now charged as a whole page, which makes it one in 4 s by default. That should
cost about a quarter of a percent (calculated, not measured again).
