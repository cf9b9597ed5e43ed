# Version 0.7.0 on separate machines

## The questions

One machine of 32 cores leaves three open. They were written here before any machine was borrowed.

1. **Does Larkspur's load for each node keep its promises through a backup and a frozen zone?** Sixty machines stalled for 15 s on 0.5.0, and
   six nodes on one machine never did. Twelve nodes with 2,800 ranges and 170 clients give each node the same load, ranges and connections as sixty,
   and need about 70 cores. Both 0.6.0 and 0.7.0 run there. Only if 0.6.0 does not stall are more machines needed.
2. **Does a restore's speed hold for each node as nodes are added?** On one machine they share a disk and the cores. One backup is restored into three, six and twelve.
3. **What is the main number at real size when the nodes have a network between them?** Three machines run 0.6.0 and 0.7.0 in turn, with the floor before and after.

## The machines

Nodes had virtual machines of six cores. Generators and SeaweedFS had three. Their network is a tunnel that takes over a core of each, and they lost 0.2 to 0.6 cores
each to their hosts, single ones up to 2. The first 33 machines cost 104 core-hours. Version 0.7.0 is f770d060 there, which is before its compiler was again allowed to inline by default.
The floor is a program that sends the same packets and makes the same fsyncs, and does nothing else. Times are write p99s of five-second windows, in ms.

No request failed in any run, and no answer was wrong.

## Twelve nodes

They held 20 GB in 2,800 ranges, all in memory, and served 230,400 payments operations a second at a skew of 0.9. The rows are in the order in which they ran.

| | No backup: median window, worst | Beside a full: median, worst | The full, MB/s a node | Longest stall when each zone froze for 10 s | A node's cores, without the full and with it | Cores lost meanwhile |
|---|--:|--:|--:|--:|--:|--:|
| The floor | 35, 37 | | | | | |
| 0.6.0 | 47, 50 | 47, 99 | 34.9 | 2.2, 1.4, 1.4 s | 1.50, 1.99 | 0.33, 0.29 |
| The floor | 35, 220 | | | | | |
| 0.7.0 | 50, 70 | 82, 136 | 34.2 | 1.8, 1.8, 1.4 s | 1.75, 2.12 | 0.39, 0.46 |
| The floor, a quarter of an hour later | 82, 246 | | | | | |

- **Neither version stalled for long**, so twelve machines do not answer the first question.
- In the half minute after a zone's return, windows were 44 to 210 ms with 0.6.0, and 63 to 174 with 0.7.0.
- Ten seconds into its traffic, 0.7.0 had one stall of 1.9 s with no fault. No node logged anything then, and we did not find the cause.
- **Version 0.7.0 took more CPU, and had the worse tail beside the full.** It also lost more to the hosts, so one run of each proves little.

We guessed that the second range loop was the cause, and restarted the same nodes in turn with one loop and with two:

| Loops | No backup: median window | Beside a full: median, worst | A node's cores, without the full and with it |
|--:|--:|--:|--:|
| 1 | 49 | 48, 67 | 1.82, 2.16 |
| 2 | 58 | 68, 124 | 1.89, 2.30 |
| 1 | 66 | 83, 115 | 1.79, 2.21 |
| 2 | 75 | 85, 111 | 2.01, 2.40 |
| 1 | 46 | 88, 254 | 1.85, 2.28 |
| 2 | 72 | 48, 56 | 1.93, 2.32 |

The second loop costs about 0.1 cores, which is under half of the difference. Without a backup it had the worse tail in all three pairs, and beside a full the spread hides any difference.

## Restores as nodes are added

The same backup of 20.3 GB went into new nodes, once at each size, from four SeaweedFS machines. Each result had the source's fingerprint.

| Nodes | Seconds | MB/s a node | MB/s in all |
|--:|--:|--:|--:|
| 3 | 55.5 | 122 | 366 |
| 6 | 34.2 | 99 | 595 |
| 12 | 19.4 | 87 | 1,049 |

Four times the nodes gave 2.9 times the speed. The three times fit about 8 s for any restore, plus 143 MB/s a node. The machines were under half busy, and their disks write over 1 GB/s.
One plain download from the store got 67 to 118 MB/s while two others ran, so the tunnel is the likely limit. By accident the three nodes shared one of the store's gateways, and the six two.
These machines cannot show the target of 800 MB/s a node.

## Real size

`bench/backup-under-load --real-size --seconds 40`, with uniform keys: 21.6 GB, and 2 GiB for all of a node's memory. The disks had no room for two clusters, so the versions did not alternate.
Version 0.6.0 loaded the data and ran three times. Its nodes were then upgraded one at a time, without traffic. A figure is the worst of three generators.

| | Worst window alone | Beside a full | Read p99 beside it | The full, MB/s a node |
|---|--:|--:|--:|--:|
| The floor | 24 | | | |
| 0.6.0 | 40, 65, 129 | 45, 71, 56 | 34, 52, 45 | 36 to 38 |
| The floor | 22 | | | |
| 0.7.0 | 66, 56, 98 | 49, 54, 41 | 39, 40, 24 | 37 to 39 |
| The floor | 63 | | | |
| 0.7.0, restored | 54 | 45 | 25 | 36 |
| The floor | 13 | | | |

The backup does not show: in six runs of seven, the worst window came before it. The versions do not differ either, except that a node took 1.97 cores against 1.86.
The restore took 53 s, and matched the source's 78.5 million keys by fingerprint, and the clients' record of 73,769.

## Sixty nodes

Version 0.6.0 did not stall on twelve machines, so the first question needs the sixty on which 0.5.0 did. They ran 0.7.0 (a24ccdaf) once, with 50 generators and 14 SeaweedFS machines.
They held 101 GB in 14,000 ranges, and were offered 1,152,000 operations a second. None of 147.6 million requests failed, and no answer was wrong.

The run cost 187 core-hours. About 69 of them were wasted: the machines stood idle for seven minutes before the load, while we were interrupted. That also cut the plan to
about 10 s of warm-up, 15 s without a backup, and one frozen zone instead of two.

| | Windows | Write p99: median window, worst | Read p99: median, worst | Slowest request | A node's cores | Cores lost: mean, most |
|---|--:|--:|--:|--:|--:|--:|
| The floor | 4 | 180, 189 | 133, 149 | | | |
| Warm-up | 3 | 346, 2,736 | 289, 2,654 | 4.2 s | | |
| No backup | 4 | 264, 295 | 183, 212 | 1.2 s | 1.88 | 0.91, 3.9 |
| Beside a full | 12 | 237, 299 | 160, 179 | 1.6 s | 2.15 | 0.69, 3.7 |
| A zone frozen for 10 s | 2 | 1,466, then 356 | 1,286, then 213 | 3.8 s | | |
| After its return | 5 | 299, 428 | 153, 261 | 1.7 s | | |
| The partial window in which the generators stopped | 1 | 1,393 | 1,081 | 2.1 s | | |
| The floor | 4 | 299, 299 | 224, 240 | | | |

- **The frozen zone missed the promise of 2 s, with 3.8 s.** Version 0.5.0 stalled for 15 s and refused 117,000 requests, and this run refused none.
  But that run had twice the data, and each is one sample. Here the frozen zone did not hold the metadata leader.
- **Write p99 missed the promise of 50 ms in every window.** So did the floor, so these machines cannot show whether it holds. The backup does not show in the tail.
- The full took 55 s, at 30.7 MB/s a node under a limit of 40 MiB/s. The sizing for 40 TB assumes 34. This backup was not restored.
- **The longest stall, 4.2 s, came with no fault**, in the first seconds of traffic. Twelve nodes had one early too, and we have not found the cause.
- Nodes warned 25 times that they were short of CPU and gave their leases away. Just before the freeze, the median node held 281 leases, against an even share of 233, and at least one had none.
