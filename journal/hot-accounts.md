# Hot accounts

Two figures were bad. Guarded transfers at a skew of 0.99 had [fallen to a third](cost-of-0.7.1.md#transfers) once a client's order was kept. And on 60 nodes the ledger mix had
[a write p99 of 7 to 10 s](where-the-time-goes.md). They turned out to have different causes.

Designs were judged on the simulator's clock, with the traffic and the checks of `Accounts` in the tests. A *round* is one entry's way through a range's log.

## One client's order

A debit must follow its client's earlier writes of the account, and precede the later ones. So a client's transfers form a graph, and its longest path limits their rate.
A model counted that path for 200,000 accounts at a skew of 0.99, with each transfer anchored at its hotter account, and three rounds for each.

| Where the key is the anchor of both, the later one waits until | Otherwise until | Transfers a round, for each client |
|---|---|--:|
| The earlier is answered. Of two debits, until it is proposed, and it then prepares (0.7.1) | It is answered | 3.8 |
| The earlier is proposed, and it then prepares | It is answered | 7.5 |
| **The earlier is proposed, with its own votes in hand** | **It is answered** | **13.4** |
| The same | It is decided, which needs a second answer for each request | 20 |
| The same | It is decided, with its own votes in hand, which needs coordinators to tell each other | 40 |

The last two were not built. What remains are the transfers between two hot accounts, which cost three rounds each on both accounts' paths.

| Each change, on nodes 1.5 ms apart. Transfers a second | Two clients, 256 in flight each, skew 0.99 | One client that pays from one account |
|---|--:|--:|
| Before | 2,246 | 244 |
| Credits queue at the anchor too, and transactions prepare before their turn | 4,703 | 746 |
| A plain write keeps the round of its arrival, and a doomed write is sent again at once | 5,417 | 2,249 |

- **A credit queues only behind an unfinished debit.** Otherwise one stuck credit would hold up a fee account. A debit could have named all the credits before it, but 0.7.1 refuses a write that names more
  than it has keys. This way no message and no entry changes.
- **Beside 0.7.1.** With its coordinators, the new client made 2,931 transfers a second in the first case, where the old client made 2,073.
- **Waiting with votes can deadlock,** which is why it [had been rejected](following-a-transaction.md). So a try lets go when one ahead of it meets a conflict, and in any case after 40 ms plus twice the time of its votes.
  All behind it let go too, and prepare again together. Otherwise the line would stay at one transaction a round for good.
- **A false vote may have come too soon.** It used to send the write back, and with it all that followed. Now the coordinator logs a decision that is outdated from the start. Every release screens that for its order
  and then ignores it, so its answer proves that the earlier writes are applied. A second prepare follows. That costs two rounds, and only a transfer that is declined.
- **The first build gained only threefold on one account.** One transfer in twelve lay in a single range, and went the plain way. It noted its round of [asking the time](heard-stamps.md) when its turn came, so
  those behind it had earlier rounds and passed it. The log refused them. The client then took each refusal for news, and waited for the write before: one answer a round trip. Hence the state `DOOMED`.

## Many clients

The guess was that one account's queue drains one round trip at a time. It does not: 300 clients made 3,000 transfers a second at a skew of 0.99 with a p99 of 23 ms, where a put took 5.
The cause is **a balance that does not cover its pending debits.** A debit holds its amount for two rounds. With 750 debits a second of 50 each, and rounds of 60 ms, that is 4,500, and accounts open with 1,000.
An anchor holds nothing, but every charge is anchored at the fee account. Then:

1. A debit that did not fit waited until nothing held its key, and kept out all later writes, even the credits that would have made room.
2. When the key was free, all went at once. The credits among them left the remaining debits in doubt again, so few were ever declined, and the line only grew.
3. After 10 ms each waiter began again in key order, and held one account while it waited for another. That lengthened the first one's holds, so it needed a larger balance still.

Each cell is the p99 in ms, through 30 gateways, for a few seconds at a fixed rate. The first two have nodes 20 ms apart, where a transfer alone takes 170 ms. The third has 1.5 ms, and 17.

| Design | 20 accounts, 800 a second, half with a fee | One account pays far more than it gets | 20 accounts with 200 each, 3,000 a second |
|---|--:|--:|--:|
| Before | 5,660 | 2,210 | 3,057 |
| A debit goes once the published sums settle it. Credits pass, until it has seen two generations of holds | 3,831 | 1,792 | 862 |
| And a retry begins with the account that it lost at, holding nothing, up to three times | 4,919 | 1,501 | 313 |
| The same, but credits always pass | 860 | 3,300, and rising with the run | 566 |
| Two generations again, and a credit's decision has no head start | 2,574 | 929 | 322 |
| Four generations | 947 | 1,064 | |
| **Four generations, and up to nine such retries** (eight were kept) | **831** | **1,064** | |
| That, and the other parts wait six times as long | 970 | 1,064 | |
| That, and instead a debit's decision waits patiently | 877 | 1,132 | |
| As it was kept, with the log's single sync | 962 | 1,185 | 240 |
| The same for 16 s | 1,351 | 1,246 | |

Through 200 Java clients, which also keep their order, the first case fell from 9,294 with five refusals to 1,651 with none. So the line no longer grows, but its p99 is still five to ten times a lone transfer's.

Those cells are of one seed each. In 0.8.1 a change of messages' sizes reshuffled the test's seed, and took the second case from 1,386 to over its limit of 1,500. Five seeds showed that four generations
had no margin there, and that three cost the first case nothing that its spread would show. So three are kept. The first case passes 1,500 on one seed in five with either.

| Generations | First case, seeds 1 to 5 | Second case |
|---|---|---|
| Four | 1,211; 2,023; 989; 1,247; 1,233 | 1,519; 1,543; 1,623; 1,570; 1,314 |
| Three | 1,018; 1,788; 951; 1,442; 1,355 | 1,218; 1,123; 1,314; 1,148; 1,181 |

- **A design that lost** let debits pass the credits that wait, and kept all credits out until those debits were answered. It halved the second case, but through Java clients took the first from 9.3 s to 11 s.
  Every transfer between two hot accounts then meets two closed doors. It was a switch in a trial build, and was not committed.
- **Credits must stop at times.** A debit may be declined only if the balance was too low at some moment. While credits flow, the stored balance always covers the pending debits, so there is no such moment.
- **Moving the anchor to the payer** would need no escrow. But the fee account would then be held, and one dead range would keep all charges from their sums. Reasoned.

The 60 nodes had a second trouble, which the simulator cannot show: a charge took 1.2 s *in the median*. One node coordinates all 25,000 charges a second, and four quiet cores manage 38,000. That node was probably out of CPU,
which also lengthens every hold. It is not cured, and the run has not been repeated.

## On real processes

Three durable nodes had three cores each, and the generator three, on a VM whose other cores were overloaded. So everything cost twice the CPU that it does on a quiet machine. Each figure is one run of
`bench/transfers --keys 200000 --seconds 6 --rate 30000`. The new build also has other changes since 0.7.1, and in its second run a log that syncs once for each batch.

| | 0.7.0, which keeps no order | 0.7.1 | Now |
|---|--:|--:|--:|
| Skewed, a second | 8,909, 8,500 | 3,877 | 11,062, 10,928 |
| Skewed, p99 ms | 2,294, 2,540 | 1,868 | 524, 494 |
| Uniform, a second | 25,782, 28,379 | 18,762 | 24,702, 26,164 |
| With the fee account, a second | 22,518 | | 18,750 |
| Puts, a second | 152,583 | | 119,469 |
| Ledger mix: p50 of a put, `pay` and `charge`, ms | 5.9, 17.0, 18.2 | | 5.6, 13.7, 14.8 |
| The same, p99 | 17.5, 38.1, 38.1 | | 22.4, 35.6, 41.5 |

## The roofline

| A transfer between two ranges needs | Against a put | So |
|---|---|---|
| Three rounds: prepare, decision, outcome | One, and asking the time | A median of 2.5 times a put's, as measured. Tails do not add up, so p99 was 1.6 to 1.9 times |
| Three entries on three replicas, and up to three requests | One and one | 164 µs in the runs above, where a put took 55. It takes 285, of which the coordinator has 43. It also reads two keys on every replica |

Twelve cores would make 110,000 a second at 109 µs each, and take about 150 when quiet. **That aim is missed, and nothing here made uniform transfers cheaper.** A new profile was as flat as [the last](transactions.md#speed):
the largest item, finding keys' newest versions, had about 5% of the serving threads' samples. These were reasoned, and not built:

| Idea | Why not |
|---|---|
| Ask for the sums without waiting for the outcome's entry | It saves a sync, but adds a request and a lease's confirmation. A decision can be forgotten only once that entry is applied |
| Hold a cold account alone, so that its vote has its sum | Two rounds and no read afterwards. But warm accounts and charges would still take three, and they set p99 |
| One entry for a range's outcomes | At the peak a range gets one or two a millisecond, and the answer waits for it |

## The queues that stay

Eight queues ordered writes by key. The aim was one in the client and one at the range. `Session`'s and `TransactionOrder` became `KeyQueues`, and Java clients no longer pass through `KeyLines`.
`WriteOperation`'s flags became five states. The others were kept:

| Queue | Why |
|---|---|
| `KeyLines` in a gateway | Switched off, 5,000 connections on five keys had 1,513 `MSET`s refused. So were 16 of 100 puts of other keys, and others waited 2.5 s. With it none was refused, and the slowest put took 40 ms |
| `KeyLines` in a coordinator | Switched off, 450 clients kept writes of other keys waiting for over a second, in `ContendedTransactionsTest` |
| `Followers` | It orders by client, not by key. Without it a transaction follows another only by a round trip to its client |
| `Sequencer` | It orders a Redis connection's reads and scans too. Not tried |
| `RunLine` | It lets callers of `run` take turns at running their code, and orders no writes. Not tried |

## The hard cases side by side

These are from `bench/transfers --keys 200000`, on three durable nodes. The first two rows had
three cores a node on [a busy machine](hot-accounts.md#on-real-processes), where uniform transfers reached 26,000 a second. The last had four quiet cores, and [an earlier build](transactions.md#speed).

| Transfers | A second | p99, ms |
|---|--:|--:|
| At a skew of 0.99, from three clients with 2,048 in flight | 11,000 | 490 to 520 |
| In the ledger mix, where a put's p99 is 22 ms | 1,300 | 36 to 42 |
| With the fee account, at a fixed rate, beside full backups | 25,000 | 119 to 228 |
