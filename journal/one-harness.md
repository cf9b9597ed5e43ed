# One harness

**Problem.** `bench/` had 38 scripts, and CI only linted them. They found `harness/` and `faults/` through symbolic links. Ten of them started their own
nodes, seven stopped traffic through a file, and each printed its figures in its own way. Several ignored `--json`. A change of the product could break any
of them unnoticed, and one had: `drill repair` failed once `backup list` withheld a repair's windows.

**Decision.** One package, `harness`, with `harness.faults` and `harness.bench`. Seven launchers in `bench/` run its modules. What they shared is in
`harness/bench/common`: options, nodes, traffic, the backups to restore, and reports. `bin/test` runs each benchmark at a tiny size.

What a benchmark measures, and its defaults, are as before. Most print other text, so older figures in this journal have other labels. Two waits
that precede a measurement were made the same: that before a rebuild, and the writes that make the chain for `drill online`.

## The names

| Before | Now |
|---|---|
| `crowded`, `transfers`, `reads`, `scale-up`, `long-run`; `tls-cost` | `traffic NAME`; `traffic tls` |
| `restores`, `continuous`, `merged-fulls`; `bulk-costs` | `backups NAME`; `backups costs` |
| `bad-node`, `restarts`, `overload`, `large-msets`, `large-packets`, `memory-cap`; `failures-at-peak` | `failures NAME`; `failures at-peak` |
| `machine`, `control`, `usage`, `plot`, `dense`, `metadata` | `scale NAME`. `metadata` takes options in place of variables |
| `python3 -m faults` | `python3 -m harness.faults` |

## Deleted

No page of the manual and no known issue rests on these. The commit b8f4959d has them all as scripts, and 0cb52e0f as modules.

| Script | Measured | What is left of that |
|---|---|---|
| `operations` | Every kind of operation | `stillframe workload run --mix` |
| `serving-cpu`, `write-tail` | CPU for a request, and the stages and tail of writes | `traffic crowded`, `traffic reads`, and the command `why-slow` |
| `why-slow` | Whether the command names causes that were planted in real nodes | `DiagnosisTest`, without real nodes |
| `export-costs` | What an incremental reads, `export.rate`, and `history.max-hold` | `AdmissionTest`, `ProtectionTest` and the fault test. Nothing counts an incremental's reads from the device |
| `big-range` | A backup of a full range on heaps of 256 MiB | `failures memory-cap`, with larger heaps |
| `crash-restart` | The replay of cold writes after a crash | `failures at-peak --fault all-restart`, on warm data |
| `feed-lag`, `imports` | A feed's lag and cost; the speed of imports | Nothing |
| `old-collection`, `chains` | Large collections and long chains | Nothing. Their three Java classes went too |
| `cold-store`, `direct-reads.c` | One store on cold data, and the roofline of a cold get | `backup-under-load --real-size` |

## The brief runs

A case must end with status 0 and print its figures. Their values are not judged. The checks that a benchmark makes by itself still hold, such as equal fingerprints.

| Choice | Why |
|---|---|
| A stage of their own | The fault test and the tests of real clusters fail when starved ([test time](test-time.md)) |
| Three cases for every four cores, each pinned to four | A closed loop then starves only its neighbours, and each JVM sizes itself for four cores |
| One node where a benchmark allows it | A node's start costs 7 CPU-seconds. `drill local` took 227 s with nine nodes, and 115 s with three |
| The first compiler only | The runs end before optimised code pays. The serial collector gained nothing more: 13.0 CPU-seconds a node against 13.3 |
| A block of ports for each case, held by a listening socket | Unlike a network namespace, it needs no root |

They leave out limits on memory, which need cgroups, and etcd, Ignite and PostgreSQL. Of a benchmark with many steps or faults they take one to three.
Those that need root, a C compiler or Valkey say that they were skipped without it.

On four cores, three at a time, the 28 cases took 9 min 43 s, and the longest 146 s.
