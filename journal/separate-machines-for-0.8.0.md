# Version 0.8.0 on separate machines

## The questions

They were written here before any machine was borrowed.

1. **Does the log lose nothing when machines really lose their unsynced writes?** A batch now takes one sync, with its end mark and its second copy. The simulator and
   loop devices on one machine model what a power cut keeps, and we wrote both models. Here someone else's disks drop the writes, on three machines at once.
   That needs three small servers and a recorder: 10 cores. A control with `fsync` switched off must lose something, or the run shows nothing.
2. **At 60 nodes, are the stalls gone: 3.8 s when a zone freezes, and 4.2 s when traffic starts?** [Twelve machines did not show them](separate-machines.md#twelve-nodes), nor does one, so it takes
   the same sixty of six cores, with fifty generators of three, the same load and the same 14,000 ranges. Neither stall came beside a backup, so there is no S3 store. The first cluster rehearses the scripts.

Both ran on b8f4959d. They cost 5 and 106 core-hours.

## Power cuts

Three servers of two cores lost their power under the fault test's recorder, with backups to SeaweedFS and 4,000 operations a second beside it. The machines do not really reboot,
so each restart got an empty `/dev/shm` and a new boot id. Times from half a second before a cut to 20 s after it were marked as faults.

| Run | The log | `fsync` | Cuts of one node, of all | Recorded requests | Acknowledged writes lost |
|---|---|---|--:|--:|---|
| 1 | As shipped | Real | 3, 9 | 239,261 | None |
| 2, the control | As shipped | Does nothing | 0, 1 | 27,221 | **None** |
| 3, a new control | Through the page cache | Does nothing | 0, 1 | 8,380 | 368 of the 951 checked were in no backup. All three nodes found their stores damaged, and none came back |
| 4 | Through the page cache | Real | 0, 7 | 92,289 | None |

**The control showed that run 1 proves less than we meant it to.** The log writes with `O_DIRECT`, and these machines keep such writes whether or not they were synced. So run 1 tested the store's syncs, and the log's
recovery from a cut between its writes, but not its syncs. Runs 3 and 4 used a build whose `BlockFile.Access.of` always answers `CACHED`, the path for file systems without direct I/O.

So the log's order of writes and syncs loses nothing. **Still untested outside the simulator is a disk that drops direct writes from its own cache,** and with it the flush that the log's copy shares. Only the copy rests on that: the log gets its own `fdatasync`.

The checker's verdict on runs 1 and 4 was `FAILED`, on one promise. Outside the faults, 2,737 and 982 requests on keys with lifetimes got `UNAVAILABLE`. That is the documented probation after all machines reboot
without NTP, and nobody ran `clock accept`. The checker counted 1 and 7 further errors, which were not among the recorded requests, and are probably the load generator's windows. Every promise about data held. Cluster time fell up to 53 s behind meanwhile.

## Sixty nodes

They held 100 GB in 14,000 ranges, and 170 clients offered 1,152,000 operations a second. None of 184.6 million requests failed, and no answer was wrong. Nodes used 2.0 cores each and lost 0.5 to their hosts, the worst 2.6.
No floor was run. The table has each generator's slowest request, in seconds.

| | The median generator | The worst | 0.7.0, the worst |
|---|--:|--:|--:|
| Traffic starts | 4.2 | 9.9 | 4.2 |
| Calm, 42 to 54 s later | 0.5 | 6.0, on one still catching up | 1.2 |
| The first zone freezes for 10 s | 2.6 | 4.0 | 3.8 |
| The second, which leads the metadata group | 1.9 | 2.6 | |
| The third | 3.0 | 4.5 | |
| The half minute after each returns | 0.9, 1.2, 2.3 | 4.0, 2.9, 3.2 | 1.7 |

**Neither stall is gone.** The median one-second write p99 was 161 ms while calm, and 226 to 332 after the returns.

- **A frozen zone still misses the goal of 2 s,** though a frozen node among three now costs 0.6. Each freeze came 27 s after the last return, and the third was the worst. We did not trace where the time goes.
  Nodes gave their leases away over 40 times, for lack of CPU or for being late, so the zones did not hold even shares.
- **The stall at the start is mostly the generators' own.** Each is a new JVM that is asked for 23,000 operations a second from its first moment, on three cores that it shares with the tunnel. Its backlog grows for up to ten seconds, and then drains.
  New generators on the warmed cluster had 3.4 s in the median and 11 at worst. Three alone, on the otherwise idle cluster, had 0.7, 1.9 and 2.5. In the first start the slowest request that any node saw took 1.9 s, and all but 50 ms of that passed before it arrived.
  An application that takes its full load at once on a cold JVM will meet the same. This run timed the start from its first second, and 0.7.0's may not have.
