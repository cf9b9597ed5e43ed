# The time that all tests take

**Problem.** `.ci/run` took 18 to 22 minutes on 32 cores, and every feature adds to it. In the 18-minute run:

| Step | Seconds | Cores in use |
|---|--:|---|
| `client`, with 5 s of tests | 41 | Formatting and lint, on about one |
| `server`: 407 classes, 4,667 s in all, in 12 forks | 686 | One while it is linted, then all, then those of `SimulationTest` (398 s) |
| `cli`: 35 classes, 701 s in all, in 4 forks | 215 | Real clusters, which mostly wait |
| `examples` | 31 | The same |
| Python's tests, the fault test and Spring Boot | 102 | The same |

## What changed

- Formatting and lint run in a copy, beside the first tests. Spring Boot runs beside `cli`.
- `server` has 16 forks, and the longest classes run eight of their tests at once. Those begin early, since the order is now fixed.
- A fork's parallel streams have eight threads, where they had 32.
- The forks of `server`, and `bench/simulate`, inline less.

No test, seed or limit changed. The check that a seed repeats itself moved from `SimulationTest` to `DeterminismTest`.

## The simulator has no hot spot

The guess was that some checker or the simulated disk would take a third of a seed. In 13,155 samples of six `free` seeds, no method has over 2% by itself.
JSON has 8.6%, applying entries 7.6%, the queue of events about 3%, and the proxies around the store 1%. The rest is the whole product, a little of each part.

That flat profile makes the JIT compiler the largest cost of a young process, and each fork pays it again. Here are the same six seeds in a new process,
on three threads and four cores of a busy machine. Each was run once, and all gave the same trace.

| Flags | CPU-seconds of the process | Of the seeds' threads | Wall seconds |
|---|--:|--:|--:|
| G1, as the forks had | 272 | 171 | 120 |
| Parallel, as `bench/simulate` had (with the profiler on) | 278 | 178 | 106 |
| Parallel, first compiler only | 191 | 182 | 95 |
| **Parallel, less inlining** | **173** | **128** | **73** |

With less inlining the optimising compiler is done sooner, so the seeds spend less time in code that still gathers profiles.

## Options that lost

| Option | Why |
|---|---|
| `cli` beside `server` | The simulations take every core. A node runs its backups at a low priority, and reports a shortage of CPU, so tests of real clusters would fail now and then. `nice` does not prevent that |
| The same, on cores of their own | By the sums above, `cli` would need half the machine for six minutes, which is no sooner than one after the other |
| The fault test beside `cli` | It would save 90 s. Tried on four overloaded cores, its backups were starved and failed, so it keeps the machine to itself |
| A fork for each class | It would pay for the compiler 400 times |
| Surefire's `balanced` order | It needs the times of an earlier run, and CI starts from a fresh clone |
| All classes concurrent in one process | It would compile once, but some tests replace `System.err` or measure the process |

## The result

The first whole run took 16.7 minutes at a load of 65 to 80, of which the simulations had 10.4. The run before these changes took 21.7 with the machine to itself.
