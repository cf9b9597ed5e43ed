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
