# Cutting the power under the real store

## The problem

The store of memory tables, segment files and a RocksDB base had never lost unsynced data. A killed process keeps the
page cache, and the simulator takes a segment to be durable once written. A missing fsync would have passed every test.

## Options

| Option | Verdict |
|---|---|
| Virtual machines whose power can be cut | Used for the long run. They are not always to be had, and a checkout cannot repeat the run |
| A FUSE file system that holds back unsynced writes | One more program to install, and not the file system that users run. Reasoned |
| Copy a loop device's image while the node is frozen | Write-back goes on during the copy, so it can show states that no cut gives. Reasoned |
| **An ext4 volume for each node, shut down without a flush** | Chosen: one ioctl, as in the kernel's own file system tests |

The volumes also give true snapshots, in which every inode and time is as it was. The cut is aimed: the test waits up to
5 s for a segment, table or log file to appear or go.

## Does it catch anything?

| Build | Fault | Result |
|---|---|---|
| The fsync of segment files removed | `power-cut-all` | Failed at the first cut: all three nodes found "history segment 1 is missing or cut short" |
| 93a8798, which trusts a disk rolled back in place | `rolled-back-unseen` | Failed at the first rollback: 151 wrong answers to the load generator, and then no metadata leader |
| With [the fix](old-disks.md) | The same, twice | Passed |
| From 93a8798 to that fix, node by node | Kills, power cuts and a drain between the steps | Passed, with 61,025 requests |

These ran on 8 crowded cores, with 180 or 240 s of retention. The very first try kept the default of 60 s and **failed**:
the restart after a cut was so slow that the next incremental was rightly refused. In that run the cut also came before
the load generator had connected, so faults now wait for it.

## Thirty minutes on separate machines

At 93a8798 nothing was lost or wrong. [Later runs](checking-every-promise.md) have newer figures.

To keep the store busy, the load was 5,000 puts a second into memory tables of 1 to 4 MiB. The busiest node had
numbered 3,484 segments two minutes before the end. The log starts dropping files only at 1 GiB, which took between
9 and 15 minutes. Of 27 tries to freeze a node at a file's change before the cut, 20 did: 12 at segments, 5 at RocksDB
tables and 3 at log files.

- **A write took 2.9 s.** One node's disk was held to 20 operations a second. Writes began to wait about 2 s before its
  power was cut, and went on about 1 s after. That looks like a stall on the disk followed by a usual failover, but the
  logs do not show it. A disk at 10 operations a second, with no cut, cost 95 ms.
- **A full disk stopped its node,** as documented. It failed to start three times, and came back whole once there was room.
- **`status` showed a destroyed node as live,** with no replicas, just after all nodes had restarted. It was down again
  at the next look.
- **The recorder was starved** on 4 cores, mostly by starting commands. So there were few splits and merges, and only two
  restores were cancelled in time. Give it 8.
