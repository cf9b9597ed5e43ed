# What TLS costs

Two local clusters, one plain and one started with `--tls`, took turns: three nodes with `--heap 2g --memory 1GiB --cores 0-1/2-3/4-5`, 200,000 keys in 12 ranges, and `workload run` in a closed loop on two more cores (78% reads, 256-byte values). CPU time came from `/proc`, over ten seconds after a warm-up of at least eight.

The machine had 32 cores and a load average above 300 from other work, so **these figures do not settle the cost**.

| Round | Operations/s, plain | TLS | Nodes' CPU an operation, plain | TLS | Client's CPU an operation, plain | TLS |
|---|---|---|---|---|---|---|
| 1 | 166,438 | 95,288 | 20.1 µs | 28.0 µs | 6.1 µs | 11.7 µs |
| 2 | 247,245 | 130,577 | 14.4 µs | 19.6 µs | 5.1 µs | 10.1 µs |
| 3 | 197,962 | 21,282 | 14.3 µs | 43.4 µs | 5.3 µs | 20.3 µs |
| 4 | 229,002 | 223,013 | 11.8 µs | 12.9 µs | 5.4 µs | 5.7 µs |

No run had an error or a wrong answer. TLS cost more in every round: from 9% to 200% more CPU on the nodes. Round 4 is the only one in which both clusters ran at about the same rate, and there it cost 9% on the nodes and 6% on the client. The other rounds may show slower compilation of the cipher code, or smaller batches on starved cores, or a real cost that round 4 happened to escape; that was not looked into.

## Again, on cores of its own

`bench/tls-cost` then ran three times on twelve cores that other benchmarks did not use, at a load average of about 40. The first run was on an earlier commit than the other two. These are their medians, for version 0.3.0 on three nodes of three cores with 78% reads. They agree with round 4 above for the Java client, whose peak was partly limited by the load generator's three cores.

| | Without | With TLS | Change in each run |
|---|--:|--:|---|
| Peak operations/s, Java client | 1,025,000 | 915,000 | -13%, -6%, -13% |
| Peak operations/s, Redis protocol | 590,000 | 494,000 | -6%, -16%, -36% |
| Median get at 100,000 operations/s, ms | 0.22 | 0.25 | +0.03, +0.03, +0.07 |
| Median put, ms | 1.38 | 1.51 | +0.08, +0.13, +0.33 |
| Put p99, ms | 3.7 | 3.7 | 0.0, -0.2, +1.1 |

The JDK's provider stays. A native one, such as Netty's BoringSSL, was not tried: it could win back at most that tenth to a sixth, for a native library on each platform.

## Version 0.2.0

The medians of three runs on a shared machine, before those above:

| | Without | With TLS | Change in each run |
|---|--:|--:|---|
| Peak operations/s, Java client | 672,000 | 649,000 | -10%, -4%, -13% |
| Peak operations/s, Redis protocol | 568,000 | 469,000 | -10%, -17%, -24% |
| Median get at 100,000 operations/s, ms | 0.24 | 0.28 | +0.02, +0.03, +0.04 |
| Median put, ms | 1.58 | 1.64 | +0.11, +0.07, +0.06 |
| Put p99, ms | 7.8 | 6.6 | -1.5, +0.5, -1.7 |
