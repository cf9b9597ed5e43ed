# Reading a backup of many small ranges

**Problem.** On one machine, the fingerprint of a backup of 100,000 ranges took three to four minutes, and
`workload check` was given up after eleven. Nothing was quadratic. Each range is a section, and each section took two
requests, one for its index and one for its blocks. `dump` and `check` made them one after another, and the others as
many at once as there were cores.

**Choice.** A section of up to 256 KiB takes one request, which also helps restores. Up to 64 are made at once. A
fingerprint and a check read slices side by side, and a dump fetches up to 32 MiB ahead of what it prints.
`ManySectionsTest` counts the requests.

Seconds for the whole command, on 4 cores of a busy machine, 0.2.0 against `f809ffc`. The backups were synthetic, with
24-byte keys and 256-byte values. One run each, except the first row, which is the median of three.

| Backup | `verify` | `fingerprint` | `dump` | `check` |
|---|---|---|---|---|
| 560 MB in 35 sections, directory | 1.5, 1.4 | 1.9, 2.0 | 3.3, 2.0 | 3.9, 1.5 |
| The same on SeaweedFS | 2.7, **3.4** | 2.9, **3.8** | 5.9, 3.4 | 7.6, 3.8 |
| 2.8 GB in 100,000 sections and 4,000 files, directory | 5.0, 4.3 | 5.5, 5.8 | 12.7, 10.1 | 12.8, 4.8 |
| The same on SeaweedFS | Not run, 29 | Stopped at 100, 32 | Not run, 31 | Not run, 27 |

The new figures of the second row had the class cache of the table below. The dump also gained from the JDK's base64
encoder, and the check from leaving ZGC.

**`verify` and `fingerprint` of an ordinary backup are no faster,** and were slower in the one run on SeaweedFS. A run of
560 MB is mostly a JVM warming up: the JIT compiler took about 40% of its CPU.

| Tried | Result |
|---|---|
| 64 platform threads | Worse: `verify` 2.7 s and `fingerprint` 3.8 s, on twice the CPU. Probably the compiler was starved. Virtual threads cured it |
| The quick commands' class cache | 0.3 s better for `verify` in one series, and nothing in the next. Not kept |
| Only the quick compiler | `verify` 1.3 s against 1.4, and `fingerprint` 3.0 s against 1.8. Not kept |
| Reading file by file | Not built. See below |

With many sections on S3, a request costs the command about 0.7 ms of CPU, against 0.1 ms a section from a directory.
Reading whole files would have made 4,000 requests and not 100,000. It gives up key order, so it suits only `verify` and
a chain of one backup, and would be a second reader beside the merging one.
