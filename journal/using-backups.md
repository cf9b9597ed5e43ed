# Using a backup without restoring it all

## The problem

Reading one old value took a script over `backup dump` and 78 s. Seeing a tenant's past meant overwriting its present, and
`--replace` did not say what it had done.

## History

| Option | Result |
|---|---|
| Walk back with gets, each as of just before the last version | Needs nothing new. But the moment before a restored version is refused, and a client cannot tell how far back that goes |
| A call that any replica answers from sealed data | Needs its own routing, retries and fences |
| **A kind of scan** | Chosen. It gets all of those from scans |

Stores and backups give a key's versions oldest first, and the command prints them newest first. It keeps the newest that fit a quarter of
its heap, and reads again for the rest.

From a collection it reads every backup of the cluster, not one chain. A chain starts at last night's full, and the question is
usually older.

A restore can write a key several times behind its fence, and a cancelled one takes its writes back. Both sources list only the version
that was there when the fence lifted. Leaving that one out too for a cancelled restore would have hidden the timestamp that `get` shows.

## One key from 95 backups

`bench/restores --steps lookup --keys 500000 --incrementals 94 --changed 1`: the whole command, encrypted, against a stand-in for S3
that delays each of its 351 requests by 30 ms. The machine was busy, and `--version` alone took 0.5 s.

| | Seconds |
|---|--:|
| The chain reader as it was | 2.6, 3.0 |
| Platform threads for reads | The exit took 0.35 s, and then 0.1 |
| The AWS SDK and the readers in the command's class cache | **1.75, 2.0, 2.2** |
| `history`, then | 2.1, 2.4, 2.5 |

- A virtual thread that waits for a socket starts the JDK's poller. The JVM's exit waits up to 0.3 s for threads in native code.
- The cache grew from 42 to 65 MB. Five runs of `--version` took 2.7 s, against 2.4 with 0.6.0.
- The cache's rehearsal had been waiting out its deadline of 10 s, since clients came to refuse a node that is in no cluster.

## Counting a replacement

A replacement compared the backup with the newest keys. Work that was repeated after a crash then found its own writes, and would
have counted them as unchanged. It now compares with its baseline, whose history it holds anyway, and may write a few seconds' keys twice.

A dry run is that comparison as a job, with no fence and no writes. Comparing in the command was simpler, but the operator's machine
may not reach the collection, and would have been the only one to work.

## Keys that grow too long

No index holds the longest key, so only reading all of them shows whether a longer prefix fits. That would double the job's reading.
The job tries the first 64 MiB before it changes anything. A later key fails the load, whose rows are erased before anyone could see them.
