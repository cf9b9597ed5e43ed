# Two crashes in the C library's heap (not explained)

**Problem.** In ten runs of `bench/overload` on a crowded virtual machine, the founding node crashed twice, within a second of
opening its empty store and before any traffic. Once it was a SIGSEGV inside glibc's allocator, and once "unsorted double linked
list corrupted". The server's code was that of 0.2.0 with a few counters added, on Temurin 25.0.3, with each node pinned to one
core. Neither crash left a stack, because the JVM's report waited for the allocator's lock. That kept the dead process there for
two minutes.

| What was tried | Result |
|---|---|
| 75 starts in three-node clusters, one core each, and 7 of a single node | No crash |
| 27 more starts with an allocator that poisons freed memory, never reuses it, and looks for writes to it | Nothing found |
| 8 starts under AddressSanitizer's allocator, and 8 with glibc's heap checks | Nothing found |
| Linking native calls from six threads at once, as new threads do to set their priority | Nothing found |
| 3,900 rounds of opening RocksDB, writing, flushing and closing | Nothing found |
| Reading every use of a native handle | No use after a close |

Our first guess was the linking, and our second a race in RocksDB's first flush, which only a founder does so early. Neither held.
The cause could be in RocksDB, the JVM, Netty or the machine, whose host takes free memory back.

**What changed.** A crashed node now gives its report ten seconds, so that its service manager restarts it soon. Its replicas
had already taken over. A heap that is corrupted without a crash would be caught only by the checksums and the
[comparison of replicas](replica-audit.md).
