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
