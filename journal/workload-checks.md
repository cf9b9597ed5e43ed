# Checking every answer without remembering every key

The largest run has 700 million keys and many load generators, so none can hold a model of the store.

- **Each key has one writer, which remembers a counter** (reasoned only). Exact, but it takes memory for every key, and
  removes the contention on hot keys that the workload is there to make.
- **Self-describing values, and a fixed table of timestamps** (built). A value is derived from its key and its write's
  id, so any process can check its bytes. For staleness, a table of 2^20 slots holds the newest timestamp written or
  read for each key. A collision forgets a key, so it can miss a fault, but never invents one. The keys that it keeps
  are the recently written ones, where a stale read would show.

It cannot see a read that misses another process's write, unless this process has read that write before. The record
of acknowledged writes covers the final state across processes. The tests plant a fault for each check.

## Windows

An operation counts in the window in which it ends. Counting it where it was due would keep each window open for as
long as a stall lasts. Either way the worst window shows the stall. Failed operations are timed too, and those in
flight at the end are awaited, so that a stall cannot hide in a timeout or behind the end of the run.

## Cost

Against a driver that answers from memory, with 700 million keys, four threads made and checked 776,011 operations/s.
That was one run, on four cores shared with other work (load average about 50 on 32 cores). With the Java client and a
real cluster, a run at 394,785 operations/s used 44 s of CPU in 24 s of wall time, start-up and compilation included.

## What makes each answer wrong

| Kind | Does | Its answer is wrong if |
|---|---|---|
| `get`, `multiget`, `scan`, `reverse` | Reads one key, or `--batch` keys. `reverse` scans them backwards | A key is missing, a byte differs, or the version is older than one seen before the read began |
| `absent` | Reads a key between two real ones | It has a value |
| `asof` | Reads as of a second or two ago | The same as for `get`, or the version is later than asked |
| `put` | Overwrites a key | Its timestamp is not above the key's last |
| `conditional` | Reads a key, then writes it if it is unchanged | It succeeds over a write that came between |
| `transfer` | Moves an amount between two counters of a group | They do not add up to 0 |
| `increment` | Adds 1 to one of `--counters` keys | The count does not rise |
| `insert` | Puts a payment under a new key beside a random account, if it is absent. One in 16 repeats an earlier one | A new one is turned down, or a repeated one is not |
| `delete` | Deletes a payment that this run inserted, if it is unchanged | It is turned down |
| `credit` | Adds 1 to a counter of the account's own | The count does not rise |
| `pay` | Moves up to 100 between any two accounts, if the payer can afford it | The payer is overdrawn |
| `charge` | The same, and credits a fee to the one account that all share | The same |

Every account opens with 1,000. `stillframe workload audit --keys N` adds up all balances at one moment, also beside traffic or after
a restore, and fails if money has appeared or vanished.

A value holds the id of its write, and bytes derived from that id and its key, so any process can check it. For
staleness, a process remembers the newest version of about the last million keys that it wrote or read. `MGET` gives
no timestamps, so with `--redis` a `multiget` is not checked for staleness.
