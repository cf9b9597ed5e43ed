# Restoring a chain from a bucket: faster lanes, and a miss

## The problem

A day's encrypted chain, from a bucket that takes 30 ms a request, restored in twice the time of a full from a folder. The aim was 25% more. [Earlier passes](restore-speed.md#from-a-bucket) had cut
the number of requests and gained little time, and blamed the 25 backups that each extent opens.

## Method

Three nodes on two shared cores gave only noise: parcels timed out, and each detour opened the chain again. So a small program did what one lane does. It read 1 GB in four extents with 52 MiB for
fetched bytes, and packed parcels, on a 2 GiB heap under ZGC. The chain was a full of 2 GB in 260 files, and 24 incrementals that change 12% of the keys. The bucket was that of `bench/restores`.
The machine was full, and its speed varied by a third. Each build had one process, with four or five passes.

That showed the cause at once. The lane worked for 1.8 s a GB and took 6.5. **It waited for the full, and not for the incrementals:** one request was under way at a time, so it got one file for each round trip.
Files are 8 MiB at most, and under 4 from a node with a heap of 1 GiB.

## What each change gained

Each row adds one change. Times are of the passes after the first.

| For a GB | Seconds | CPU-seconds of the fetching threads, over all passes | GB allocated |
|---|---|--:|--:|
| Before | 7.6, 7.9, 6.6, 6.4 | 3.0 | 0.81 |
| Up to eight requests under way, within the same memory. The full also gets what incrementals leave of their shares | 3.6, 3.6, 2.9 | Not profiled | 0.81 |
| Reads of data files use only the SDK's signer and HTTP client | 3.6, 3.4, 2.8 | 2.3 | 0.79 |
| Large arrays are used again | 3.3, 3.1, 3.3 | 2.0 | 0.34 |

From a folder, reusing arrays took the reading of files from 0.43 CPU-seconds a GB to 0.22, and the garbage from 0.59 GB to 0.13. Most of that was zeroing, and faults in heap pages that a new process had never touched.

- **Requests under way.** A stretch is planned, which may read a catalog or an index, and then fetched. Plans are made one at a time and fetches side by side. No byte more is held than before: an incremental that has
  planned its last stretch gives up the rest of its share, and only then may the full take it. The number of requests is unchanged, at 474.
- **The SDK** took 3.8 ms of CPU for a request, and its signer and client alone take 1.8. Both are cold figures, and a node makes too few requests to warm them soon. The shortcut copies the address and region from a read of the
  SDK's, and leaves every unexpected answer to it. A failure therefore costs one more request, and a store that hangs 15 s more, once.

## On three nodes: the stand-in was the limit

Three nodes with 4 GiB heaps restored the 2 GB on twelve cores of their own, while the rest of the machine had a load of 130. One run each. A second restore goes under a new prefix, whose planning reads some data too.

| Seconds, and CPU-seconds a GB | Before | After |
|---|---|---|
| A full from a folder, new nodes | 6.1, 19.7 | 5.5, 18.2 |
| Their second | 2.8, 7.3 | 3.3, 8.4 |
| The chain from the bucket, new nodes | 11.1, 33.6 | 12.0, 33.1 |
| Their second | 9.9, 20.2 | 10.3, 19.4 |

The fetching threads fell from 7.1 to 5.3 and from 5.2 to 3.4, but no time was gained. The bucket's own record showed why: **it took 110 to 200 ms for a request, and not 30.** It was one Python process, and answered about 250 requests a second.
Earlier figures "from a bucket" probably measured that too. It now has eight processes, which took 2,000 small requests a second where one took 600, and the benchmark prints its mean delay.

The same again, with a mean delay of 31 to 32 ms, and about 1% stolen by the host:

| Seconds | Before | After | CPU-seconds a GB, before | After |
|---|---|---|---|---|
| The chain from the bucket, new nodes | 8.9, 8.4 | 9.0, 8.0 | 30.7, 30.4 | 28.6, 27.0 |
| Their second | 9.4 | 9.4 | 19.8 | 18.0 |
| A full from a folder, new nodes | | 5.1, 5.1 | | 18.3, 18.5 |

**At 2 GB the chain still takes two thirds longer than the folder's full, and the faster lanes gained no time.** In the earlier timelines, 4 s passed before the first row was fetched. An extent was only 55 MB, so opening
it outweighed reading it, and the nodes were still compiling. Deeper fetching should count once extents have their real size of 256 MB, as they did in the single lane above. No cluster has been run at that size.

## New nodes

A new node's extra CPU is a fixed cost: here about 22 CPU-seconds for three, which would be 1.1 a GB at 20 GB. In CPU-seconds a GB of the runs above, from the folder:

| | New | Second |
|---|--:|--:|
| Compilers, spread over the whole node | 4.6 | 1.5 |
| Writing. The first third went through the page cache, in pages that the virtual machine had never touched | 2.6 | 0.6 |
| The range, jobs' and control loops | 4.7 | 2.5 |
| Reading and packing | 3.4 | 2.2 |

**The gap is not closed, and no run showed 3.5.** Compiling as a node starts would only move the cost, and [higher thresholds](restore-speed.md#not-kept) cost every restart. Writing directly from the first byte, if the restore is
known to outgrow the page cache, would save the second row, once. It was not built.

## Options that were not built

| Option | Why not |
|---|---|
| Keep a chain open from one extent to the next | A node's extents are seldom neighbours, and catalogs and indexes are shared already |
| An HTTP client and a signer of our own | About 1.5 ms a request more, but proxies, certificates and credentials would be set up twice |
| Fewer readings of the collection's log before the first row. One timeline had about 50 round trips in a row, 33 of them for the log | It is 1.5 to 2 s at any size. Each reading guards against another collection at the same place, so it cannot simply be cached |
| Keeping C2 away from the SDK and Jackson | They were 13% of its time. The rest was spread over the whole node |
