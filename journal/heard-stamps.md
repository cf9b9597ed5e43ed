# Stamps that a majority has heard

A leader whose clock [misses a pause](bugs/hidden-pause-lets-a-lease-run-on.md) stamped writes below ones that other ranges had answered. A backup between the two stamps
then held an effect without its cause. The `pauses` scenario showed it in 20 of 20 seeds, once it compared stamps.

We had called this unfixable, since both sides of a partition write. That is so if a whole range pauses. If a minority does, some node of every majority knows the time.

## What any cure must pay

Until a message arrives, a node whose pause was hidden is in just the state of one that never paused. What lies in its sockets may be older than the pause. So the evidence has to be
a message that left *after the write arrived*. Either the leader waits for its answer, or its receiver judges the stamp.

| Option | Verdict |
|---|---|
| **Ask first:** stamp once followers have told the time | Built, and the default |
| **Stamp ahead:** send at once, and let followers log only what arrives in time | Built as commit `c6a24cd1`, and removed |
| Log as usual, and void a low stamp by a later entry | If the leader dies in between, the next one commits the low stamp |
| Followers log a verdict, and a new leader voids what has none | Every majority must then hold a verdict, so a write waits for both followers, or for a second entry |
| A follower picks the stamp | It must be one named follower, or recovery cannot tell whose stamp was answered. Its stalls then stop the range |
| The client's or gateway's clock as a witness | Clients of 0.7.1 send none, and a client may share the paused machine |

## Ask first

The question that [confirms a lease for reads](confirmed-reads.md) brings back the follower's upper bound. A write notes the next round as it arrives. Once a majority has answered that round,
the node's clock is raised to what they told, and the write is stamped. Of several answers the lowest that make a majority count, so a node with wide bounds delays nobody.

| Case | Rule |
|---|---|
| A transaction | Only its decision needs the time. It asks as it begins to prepare, so it pays nothing. A prepare's stamp is only a floor |
| "Now", expiry, and waits for holds | They read the raised clock, after their confirmation |
| Seals, outcomes, fences and loads | Not asked for. A low seal seals less, and loaded rows show only from a "now" |
| A range with one voter | Nobody is asked. A cluster of one node has one clock, so its order holds anyway |
| A follower without bounds | It confirms reads, but does not count for writes |
| A follower of 0.7.1 | The bound follows the frame's end, where that release does not look. So nothing waits for a final upgrade. Its own answers count with the frame's clock, a lower bound |

## Stamp ahead

A follower cannot tell a pause from a slow frame. So the leader stamps ahead by the least recent delay plus a margin, and each append carries a deadline. A follower rejects one that is late by its
own upper bound, and the leader sends it again. The leader's disk is the catch: after a restart it could win an election with an entry that nobody judged. So the entry stays in a tail in memory until an answer
proves its stamp, which overlaps the followers' syncs. Whatever is on any disk is then sound.

That took the round trip off the path, by `RequestCostTest`, and passed 16 seeds of `pauses`. But:

- The commit wait grows by the lead, which costs as much as a near round trip.
- Asking needs any answer, but this needs a *quick* one. While queues are long, nothing commits.
- An entry that is never proved cannot be stamped again in its term, so the leader resigns after 500 ms. A link that gets slower looks just like a pause.
- One follower's judgement is a majority only of three. Ranges of five, or with a learner, had to ask first anyway.

## Measured

Three durable nodes of one core each served `bench/serving-cpu`'s crowd, on a VM whose other cores and disk were very busy. One cluster switched between the designs every second for a minute, so they met the same noise.
Times are a write's, in ms, from its arrival at the leader to its answer. A thread held frames back to make the distance. Each row has 8,000 writes, or 29,000 when busy, so p99s within a third of each other are alike.

| Design | Near, 4,000/s: p50 | p99 | Near, 14,000/s: p50 | p99 | 1.5 ms apart, 4,000/s: p50 | p99 |
|---|--:|--:|--:|--:|--:|--:|
| No check, as in 0.7.1 | 1.76 | 10.1 | 2.19 | 13.0 | 3.79 | 17.1 |
| Ask first, one question at a time | 1.88 | 9.1 | 2.48 | 17.0 | 6.40 | 14.3 |
| **Ask first, up to eight** | 1.98 | 10.4 | 2.50 | 11.5 | 6.13 | 14.1 |
| Stamp ahead, margin 0.5 ms | 2.09 | 9.9 | 2.57 | 14.5 | 5.03 | 24.8 |
| Stamp ahead, margin 1.5 ms | 2.89 | 9.7 | 3.07 | 21.4 | 5.51 | 16.3 |

Near, stamping ahead gains nothing. At a distance it gains 0.6 to 1.1 ms at the median, and has the worse tail. There leaders also resigned 12 times in the minute, with no pause. While the keys were loaded into a cold
cluster they did so over 50 times. With the smaller margin, followers rejected a late append for every third write when near, and for three in four at a distance. A first build waited 150 ms to send such an append again, and had a p99 of 59 ms.

So a put or conditional write pays one round trip to its quicker follower: 0.2 to 0.3 ms when near, and 2.3 ms at a distance of 1.5 ms. That is two frames and two changes of thread, which it shares with reads.
A second question may leave once the last is 250 µs old. That gained 0.3 ms at a distance, and nothing that we could see when near. The next gain is to ask and answer on the network loops.

## Wrong guesses

- **Writes are all that need care.** A get could miss a write that was then stamped, by an answer from before the pause, below one that had been answered before the get. So a read now looks its keys' marks up *after* its confirmation.
  A get of a key that is being written can wait up to a round trip longer for that.
- **A read that waited for a lease needs no such care.** 8 of 1,500 seeds showed that it does.
- **A follower that did not pause knows the time.** It took bounds from any peer, and a pause shorter than their width contradicts nothing. After 100 s of a partition, a pause of 250 ms misled both followers.
  A node now takes a peer's bounds only if they are under half as wide as its own, or contradict them. One whose bounds are wide can still be misled by a just-paused peer whose bounds are narrow, until the next answer from another.
- **Ending every wait for the time at each tick is harmless.** Each write that was placed again began a new wait, and they multiplied until the heap was full.
