# Two crashes in the C library's heap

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

**The cause** turned up in a profile of an export, which showed zstd running inside RocksDB's library. That library exports a
build of zstd of its own. zstd-jni binds its 47 functions one by one, by name, from whichever loaded library has them. A node
rehearses zstd on one thread while another opens the store, and only a founder opens it that early. So RocksDB's library could
arrive halfway, and a context made by one build be used by the other.

Their decompression contexts differ: 95,976 and 95,992 bytes. Called through Python's `ctypes`, a context from zstd-jni's build
and `ZSTD_decompressDCtx` from RocksDB's ended in SIGSEGV in both tries, and neither build failed alone. The race itself was not
reproduced in a node, so that it caused these two crashes is inferred.

**What changed.** zstd is bound before RocksDB's library is loaded (`RocksLibraryTest`, which fails without that). A crashed node
also gives its report only ten seconds, so that its service manager restarts it soon.
