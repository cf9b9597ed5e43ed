# Pipelined EXPIREs filled every disk for good

**Found by** a tester of nodes and large requests, on real processes.

**How it showed.** One connection sent 1,000 `EXPIRE`s of values of 4 MB, 40 KB in all. Three disks with 401 MiB free filled up. The nodes exited, and did so again at each start.

**Cause.** An entry was taken to cost the store its size in the log. `EXPIRE`, `PERSIST`, `GETEX` and `APPEND` write the whole value again.

**Fix.** A leader logs a write only once there is room for [its cost](../cost-of-a-write.md). A replica waits for room before it applies a rewrite, also in a replay, and rewrites count
towards the next flush. Of the same load, 82 commands were applied and the rest refused. With 64 MiB freed on each disk, directories that 0.7.0 had filled
worked off their logs and took writes after 86 s.

**Wrong guesses.**

- That waiting to apply would be enough. Garbage collection then filled those disks by itself: it took step after step without room, while snapshots kept each
  step's inputs for half a second more. Without room it now waits until they are deleted.
- That a compaction's step writes one segment. A large value takes it beyond that, which overflowed a simulated disk. Its real output now counts.
- That a held value is written twice. `EXPIRE`s across ranges still filled a disk of 512 MiB, with 141 MiB in RocksDB. Such a value now counts four times, and what
  transactions hold is kept free twice over. Neither was enough; see the end.

**A mixed cluster.** Entries do what they did. An upgraded follower protects its own disk from a leader of 0.7.0. A node of 0.7.0 can still fill its disk.

**Test.** `CostlyWritesTest`, `DiskRoomTest`, and the simulator's `costs`, of whose first 30 seeds 13 fail on 0.7.0 for this reason.

**Cost.** A node has about one rewrite of a large value in flight for each 16 MiB of free disk, or 80 MiB in a transaction across ranges. A range whose leader waits for room is not served.
