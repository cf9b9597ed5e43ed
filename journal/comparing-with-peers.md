# Comparing with other stores

The figures are in docs/performance.md. This is how the comparison came to be as it is.

## One generator process for each store

A new JVM for each row needs its own warm-up, and `workload run` waits for the next five-second mark. So one process
serves all rows of a store, and Stillframe goes through it too. Loads are batched for etcd and Ignite and are not timed.
Both choices were reasoned, to fit three runs into the time that a quiet machine could be had.

## A counter for etcd

etcd has no increment. A compare-and-swap loop would manage about one success for each round trip on one key (reasoned),
which would make our ratio meaningless. A put that returns the key's write count is a counter that only adds 1, and gave
61,138 and 52,147 a second. The goal is judged against that.

## What went wrong

- **Valkey's write p99 was 1.4 to 2.0 s with no backup**, in all three quiet runs. I had assumed that 16 writing
  connections would keep each other's `WAITAOF` moving. A replica reports its fsyncs once a second, or when a client
  starts to wait, so all 16 can block together. With a connection that prompts the replicas each millisecond, p99 was
  309 ms on a machine at load 130. It was not measured again on a quiet one.
- **etcd's first three runs were lost**: I allowed each 135 s, and its restore did not end within that. The repeat had
  time for three peaks, but for only one latency run and no restore.
- **etcd and Ignite peaked at 28,000 and 35,000**, where earlier measurements had 62,000 and 54,000. The cause was not
  found. A warm-up of 20 s may be too short; the script's default is 30 s.

## Gaps that bench/operations found

All on a busy machine, one run each.

- `scan` printed 3 MB/s, because `Key.toString` called `String.format` for each unprintable byte. With `HexFormat` it
  printed 15 MB/s, in a run in which `verify` and `dump` were about half as fast as before.
- Through Redis, the default mix gave 81,000 to 109,000 a second with 24 to 384 connections, uniform keys 123,000, and
  the Java client 285,000. So the order kept on hot keys explains only a small part of the gap, and I did not build the
  write that passes a waiting read. It also has no good answer for the read when that write fails, since later writes
  may have been applied by then. The node's one network thread was its busiest by far (53% of a core, against 17%).
  Not tried: a second network thread on three cores, and handing requests for local leaders over without a socket.
