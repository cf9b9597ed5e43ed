# Making a JVM command answer in half a second

**Problem.** The first `status` against a real cluster took 0.94 to 0.99 s, already with an AOT cache, C1 only, the serial collector, and only the named subcommand built. Scripts call the command in loops, and a split is timed with the command's start included.

All figures are from a 32-core machine that other work kept at a load average of 20 to 70, so only those measured side by side compare well.

**Where the time went.** A log of class initialisation showed three parts of about equal size, one after another: picocli, Netty and Jackson. Picocli is compiled for Java 5, and the AOT cache leaves such classes out, so 172 of them were read and verified on every run.

**Options.** `status --json`, JVM only, medians of 9 interleaved runs at a load average of 52. Every row already starts Netty and Jackson on their own threads, and turns off Netty's native transport, pooling and JFR events.

| | Wall, s | CPU, s |
|---|---|---|
| No cache | 1.07 | 1.67 |
| AOT cache | 0.85 | 1.21 |
| AOT, compile thresholds times 10 | 0.64 | 0.81 |
| That, without the cache's method profiles | 0.53 | 0.67 |
| AOT, thresholds, picocli on the boot class path | 0.47 | 0.69 |
| Static CDS archive, thresholds | 0.56 | 0.79 |
| Static CDS, thresholds, boot class path | 0.45 | 0.69 |

**Chosen.** AOT with all three: higher thresholds, no profiles, and the boot class path. Static CDS is as fast, but takes two steps to make. Through the launcher, at a load average of 73, the medians of 7 runs were 0.41 to 0.46 s for `status`, `get`, `put`, `range list`, `job list` and `config set`, 0.48 s for `--help` and 0.51 s for `backup list`. The slowest run took 0.58 s.

`-Xint` also cut CPU (0.79 s against 1.10 s in an earlier round), but was rejected because `scan` and `range list` can be long. That is reasoned, not measured. A resident daemon was not tried.

**Wrong guesses.** We expected the cache alone to be enough, and its method profiles to help; they cost CPU, presumably by making the JIT compile early what a short command never repeats. The first rehearsal sent calls that its stand-in node did not serve, and their retries made the first command take over three minutes. It now has a deadline of 10 s.

## With TLS

The figures above are without TLS, and nobody timed it with until a fault run did: 1.5 s. Each row is the median of 7
runs of `job list` with one address, on 12 cores of a crowded machine, and includes the rows above it.

| | Wall, s |
|---|---|
| Before | 1.63 |
| A handshake in the rehearsal | 1.57 |
| Keys read by the JDK, into a JKS store in memory | 1.02 |
| No server context, and the P-256 tables and default trust store loaded on threads of their own | 0.55 |

We guessed that the cache only lacked the TLS classes, and that was worth almost nothing. The profile showed Netty
starting Bouncy Castle, whose jars are signed and so cannot be cached, in two places: to read the key, and in the static
initialiser of its server context, which parses a built-in key.

On a quiet 32-core machine, with three addresses, medians of three runs of three (`d73768f` against `1f1238b`):

| | Before, s | After, s |
|---|---|---|
| `status`, and `put`, without TLS | 0.29, 0.33 | 0.32, 0.35 |
| `status`, and `job list`, with TLS | 1.48, 1.51 | 0.49, 0.52 |
| `put`, and `get`, with TLS | 1.48, 1.49 | 0.55, 0.55 |

Three compiler threads, thresholds times 4 and no replay of profiles then took `put` from 0.66 to 0.59 s on the crowded
machine (15 interleaved runs), for the same CPU. Transparent huge pages, and compiling only the curve arithmetic early,
gave nothing.

On the quiet machine that gain was within the noise (`1f1238b` against `43b9887`): with TLS, `status` went from 0.52 to
0.49 s, `get` from 0.58 to 0.55, and `put` stayed at 0.55. The slowest single run took 0.65 s.

**Half a second is therefore still missed for `get` and `put` with TLS.** They shake hands with every address to find a
node that serves, and then again through the client. Letting the client keep the first connection would save those
handshakes; that is reasoned, not built.
