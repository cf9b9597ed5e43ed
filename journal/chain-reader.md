# Reading a chain from a slow store

## The problem

An object store takes about 30 ms to begin an answer, and the reader of a chain waited for every one in turn.

- It shared 4 MiB among the backups by their sizes. An hourly incremental is about 0.5% of a day's chain, so it was fetched one
  block at a time. Nine requests in ten went to 13% of the bytes.
- A catalog was fetched block by block, also by a planner that reads all of it.
- The backups of a chain were opened one after another, at three requests each.

## The design

A backup is now read in *stretches*, each as much as one request brings (`Stretches`). The first stretch of every backup is asked
for at once, which opens the chain side by side. With enough memory, the next is fetched while the last is merged, also across files.
A catalog that is read for planning goes the same way. At most 48 such requests run at once for one open collection, which leaves
some of the 64 connections to other calls.

A block that is larger than its backup's share is still fetched only when its value is due. Otherwise 200 incrementals with one
4 MiB value each would hold 800 MiB.

**Memory.** A backup of size s with a share b takes s/b requests. For a fixed sum of shares, the sum of requests is least if the
shares go by the square roots of the sizes. With enough memory the largest backup gets 9 MiB, which takes a usual file in one
request, and every other at least 1 MiB. Twice that lets all fetch early (`ReadAheadShares`).

A full and 24 incrementals can thus use 66 MiB a lane. The loader gives a lane only what leaves room for all twelve, and never less
than 4 to 8 MiB. So large requests need a heap of about 9 GiB, and early ones 16 GiB. Fewer lanes with more memory each were not
tried: the first megabytes gain most, and lanes also hide the waits for replicas' disks.

## Numbers

`bench/chains`, with one reader and a store in memory that takes 30 ms for each request, on a busy machine. The store has no
limit on bandwidth, and nothing was run against real S3. Each step of the first table adds one change to the row above.

| A full of 0.5 GB and 24 incrementals | Memory, MiB | Requests | Seconds | With values that do not compress |
|---|--:|--:|--:|---|
| 0.6.0 | 4 | 1,481 | 47.1 | 1,615 in 49.9 s |
| Shares by square roots | 4 | 705 | 20.6 | 1,789 in 52.9 s |
| The least memory grows with the chain | 7 | 426 | 12.2 | 798 in 24.1 s |
| As on a heap of 4 GiB | 11 | 320 | 8.9 | 592 in 16.4 s |
| Requests of 1 MiB or more | 33 | 129 | 2.6 | 208 in 5.5 s |
| Fetched early | 66 | 129 | 1.2 | 208 in 2.4 s |

That is 11.5 times fewer requests for values that compress to half, and 7.8 times for those that do not, whose blocks were twice as
large to begin with. Of the 129, 49 are the catalogs and the incrementals' indexes, which no size of request removes.

| | 0.6.0 | Now |
|---|---|---|
| Planning over 2.5 million files | 6,870 requests, 212 s | 35 requests, in 3.0, 4.4 and 6.9 s |
| The first key of a chain of 95, manifests included | 8.8 to 8.9 s | 0.28 to 0.42 s |

Planning is now bound by decoding the entries on one core. Its slowest run shared its cores with a test suite.

## A wrong guess

Square roots alone were expected to save two thirds of the requests in the same memory. With blocks that do not compress they cost
11% more: a share of 113 KB still holds only one block of 64 KB, and the full's share had shrunk to pay for it. So the least memory
grows by two blocks for each incremental, up to 8 MiB. On a heap of 1 GiB that makes four lanes of five.

The loader has since come to give up lanes for memory, down to three: see [restore-speed.md](restore-speed.md#what-each-change-gained).

## Left

- A reader that is dropped does not cancel the requests that it has under way.
- Early fetches from S3 run on threads that do not have the lowered priority of a collection's own.
- `backup verify` still reads the catalogs of its backups one after another.
