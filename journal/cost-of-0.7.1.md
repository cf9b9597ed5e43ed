# What the fixes of 0.7.1 cost

0.7.0 (540b9a5f) and 1f4494f0 ran in turn, three times each, on an idle machine of 32 AMD EPYC cores. Each cell has all three runs.

```sh
bench/backup-under-load --cores 16-18/19-21/22-24 --client-cores 25-28 --seconds 10 --export-rate 200MiB --json
redis-benchmark -p 7401 -c 4 -n 8000 --csv TTL k    # then SCAN 0 and SF.NOW, on a new local cluster of three nodes
```

| | 0.7.0 | With the fixes |
|---|--:|--:|
| Peak operations a second, thousands | 348, 521, 524 | 481, 507, 542 |
| Write p99 alone, ms | 4.5, 4.0, 5.1 | 4.1, 3.9, 4.5 |
| Write p99 beside backups, ms | 5.1, 5.2, 5.7 | 5.1, 5.6, 5.5 |
| Backup, MB/s a node | 44.8, 44.2, 44.1 | 44.2, 44.2, 43.8 |
| Restore, MB/s | 267, 236, 259 | 239, 260, 229 |
| `TTL`, median ms | 0.35, 0.56, 0.58 | 2.1, 2.4, 2.3 |
| `SCAN 0`, median ms | 1.9, 2.0, 2.0 | 3.1, 3.4, 3.2 |
| `SF.NOW`, median ms | 0.20, 0.20, 0.22 | 1.4, 1.4, 1.2 |

Gets, puts and backups show no change beyond the spread of the runs. Whatever asks for "now" takes 1.2 to 1.7 ms longer, since it
[waits until that time has passed](time-after-an-outage.md). Those clusters were not warmed up.

## Confirmed reads

The first command again, for 0.7.0 and 57d199ee. By then a follower confirmed the lease for every read of the newest state, and unflushed rows had checksums and parity.
These were not timed apart.

| | 0.7.0 | With the fixes |
|---|--:|--:|
| Peak operations a second, thousands | 417, 492, 547 | 339, 387, 409 |
| Read p99 beside backups, ms | 2.9, 2.3, 2.3 | 3.9, 4.1, 4.3 |
| Write p99 alone, ms | 4.4, 4.4, 4.8 | 5.9, 5.3, 6.1 |
| Write p99 beside backups, ms | 6.3, 5.0, 5.7 | 5.7, 6.0, 6.6 |
| Slowest request beside backups, ms | 17, 10, 20 | 13, 24, 44 |
| Backup, MB/s a node | 43.8, 44.4, 44.1 | 44.6, 44.5, 43.3 |
| Restore, MB/s | 263, 214, 232 | 261, 215, 233 |

The peak fell by a fifth.

## Restores

The same machine ran 0.7.0 and 37668841, whose leaders [look for rows that they already have](bugs/import-loads-rows-twice.md).

```sh
bench/restores --steps folder --keys 4000000 --repeats 1
```

| | 0.7.0 | With the fixes |
|---|--:|--:|
| MB/s | 404, 517, 496 | 341, 461, 471 |
| CPU seconds a GB | 13.6, 10.5, 10.9 | 16.4, 12.1, 11.8 |

Each run with the fixes was 5 to 16% slower than the one before it. They last only 2 to 3 s, and the cause was not traced.

## Transfers

The same for 0.7.0 and b83872c6.

```sh
bench/transfers --keys 200000 --traffic pay,skewed --warm-up 15 --seconds 6
```

| | 0.7.0 | With the fixes |
|---|--:|--:|
| Uniform, thousands a second | 46.1, 66.8, 59.3 | 55.1, 58.5, 57.1 |
| Uniform, p99 ms | 247, 101, 98 | 122, 110, 122 |
| Skewed, thousands a second | 17.3, 25.6, 25.6 | 8.4, 8.3, 8.4 |
| Skewed, median ms | 22, 23, 23 | 283, 283, 283 |
| Skewed, p99 ms | 1,327, 672, 709 | 631, 635, 623 |

Skewed transfers lost half to two thirds of their rate. The cause is that a client's [guarded debits take turns](bugs/guarded-debit-overtakes-an-earlier-write.md).
That stays: of two debits that a balance does not both cover, the first must win. [The lines for held keys](waiting-for-keys.md) do not apply to increments.

Each was switched off in turn, in one run on a busy machine with one core a node. By then debits of an anchor could [follow each other in flight](following-a-transaction.md).

| Skewed transfers | A second | Median, ms | p99, ms | Errors in the last 10 s |
|---|--:|--:|--:|--:|
| With the fixes | 2,392 | 1,196 | 2,621 | 0 |
| Without the lines | 1,729 | 1,597 | 3,326 | 0 |
| Without the order of guards | 3,347 | 367 | 4,391 | 3,856 |
| 0.7.0 | 3,789 | 225 | 5,898 | 6,617 |

Later, on the idle machine, 0.7.0 ran in turn with 4596805c, whose log syncs twice for each batch.

| | 0.7.0 | With the fixes |
|---|--:|--:|
| Uniform, thousands a second | 47.6, 54.3, 55.9 | 53.5, 48.9, 48.4 |
| Uniform, p99 ms | 178, 119, 110 | 125, 130, 128 |
| Skewed, thousands a second | 22.2, 17.5, 21.6 | 7.6, 7.8, 7.4 |
| Skewed, p99 ms | 823, 1,114, 803 | 700, 655, 700 |

## The main number

0.7.0 and 890300b7 ran in turn on a machine of the same kind, with 10 GB a node. That is five times a node's memory, where the full benchmark has ten, whose six runs would not have fitted in the time.

```sh
bench/backup-under-load --real-size --states loaded --key-choices uniform --keys 36000000 --seconds 40 --cores 0-3/4-7/8-11 --client-cores 12-17 --json
```

| | 0.7.0 | With the fixes |
|---|--:|--:|
| **Write p99 beside the backup, worst window, ms** | 102, 91, 57 | 416, 43, 153 |
| The same, median window | 15, 14, 33 | 14, 27, 24 |
| Write p99 alone, worst window, ms | 21, 199, 70 | 18, 33, 19 |
| Read p99 beside the backup, worst window, ms | 67, 33, 34 | 40, 33, 102 |
| Longest stall beside the backup, ms | 251, 220, 223 | 500, 195, 301 |
| Backup, MB/s a node | 42.3, 41.6, 35.9 | 42.4, 38.7, 39.8 |
| Seconds that the cores waited for their host | 44, 9, 59 | 1, 1, 36 |

No request failed. **Five of the six runs missed 50 ms, and the two worst had the fixes.** The host had other tenants, and 0.7.0 missed it even without a backup, so
these runs neither show a loss nor rule one out. The worst one came while the cores hardly waited, and its stall of half a second was not traced.

## Not measured

Nobody timed the main number at its full size, operators' commands, deletions, long chains or a standby's rounds. The first table predates
`TTL`'s second read of a key with a deadline.
