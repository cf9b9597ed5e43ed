# Transactions across ranges

## The problem

A transfer between two accounts got `CROSSGROUP`. With the best workaround, balances were short at 20 of 20 restore points, so an exact backup
did not give a ledger that adds up. Payments also have hot accounts: every transfer may credit one fee account.

## The choice

A model without CPU costs, with 64 clients and rounds of 2 ms, compared four designs. Every transfer credited one account.

| Design | Transfers a second | While 1 range of 500 is down |
|---|--:|--:|
| Exclusive locks | 210 | |
| Abort on conflict | 145 | |
| Parallel commit, with shared increments | 10,650 | 0 |
| **Two-phase commit, in which the hottest range decides last** | 8,100 | About 7,200 |

The last was built; [the manual](../docs/transactions.md#how-a-transaction-commits) describes it. Parallel commit exists only in that model. It could use
the same holds, since those know nothing of who decides.

## Where the code left the first design

These options were dropped by reasoning, and not built.

| First design | Built | Why |
|---|---|---|
| Two commits with one timestamp on a shared key store one version | They cannot tie: a coordinator's stamps end in its own eleven bits, and other writes' are even | At 100,000 writes a second of one key, nanosecond stamps tie five times a second. Each write must make its own version, and a retry's results are read from just before it |
| Older transactions wait, and younger ones die | A first try waits 10 ms, and later ones go in key order | No ages to store, and no young transaction spins through the log. A deadlock costs 10 to 20 ms |
| Ranges keep each part's results for retries | Results follow from history | Nothing to keep for 30 s or to carry through splits. The price is `UNKNOWN` for a retry that outlasts `history.retention` |
| Prepared state by part | By key | A split then only sorts holds by key |
| A part asks its decider after 5 ms | After 40 ms if something waits at its replica, else 500 ms | Under load every transaction takes over 5 ms, and each question costs two log entries |
| A prepare is a write in flight, for which reads wait | The hold itself is the mark | A commit is stamped only after its vote, so a read that finds no hold precedes it |

## Traps

- **"Now" at a range with holds is the clock's upper bound.** The commit may have been revealed at the anchor, above all that this range has logged.
- **One version no longer vouches for its range.** A multi-get took the newest version that it found as proof that all lower ones were there. That holds
  only if nothing was prepared since its view. Clients of 0.6.0 ignore validities, so the node reads again for them.
- **A raised floor lets a get pass, but not a watch.** The holder could delete an absent key between the look-up and the entry, and leave no mark.
- **Prepares and outcomes go through different clients.** Prepares that wait for a key would fill the window that the outcome which frees it needs.
- **A failed increment holds its keys.** It is the answer only if all other parts' conditions hold at the same moment.
- **The gateway's connections share one client.** If that ordered transactions by key, all connections would take turns at a hot key. Each connection orders its own.

## Interactive transactions

`run` is optimistic: the client reads one snapshot, and commits a one-shot write with a condition for each read. So a slow or dead client holds nothing.

- **The snapshot's time is one node's upper bound.** `now()` asks every node, and would fail while any range is down. A lower time would make code that only reads check its reads too,
  and starve on busy keys. The price is that a read of an idle range logs a seal.
- **A span is held first, and searched afterwards.** The first design searched first, as a watch does, and trusted the marks for what came between. Marks are hashes, and say nothing of a span.
- **Spans come before keys,** since the search would wait for the try's own holds. Such a try cannot take everything in key order, so it never waits long, and backs off at random.

## Speed

The aims were 100,000 transfers a second on three nodes of four cores, 80,000 with one fee account, and a p99 of 20 ms beside a backup. All three are missed.

`bench/transfers --keys 200000 --warm-up 20 --rate 25000 --cores 0-3/4-7/8-11 --client-cores 12-19` ran three times on a quiet AMD EPYC machine. Three durable nodes had four cores and 4 GiB of heap
each, and 2,048 transfers were in flight. All rows but the third come from a build with the change that lost, below.

| Transfers | A second | p99, ms |
|---|--:|--:|
| Between any two accounts | 57,000 to 66,000 | 86 to 170 |
| Each also credits one fee account | 35,000 to 39,000 | 80 to 107 |
| Skew 0.99, where a hot account's balance covers only a few debits | 16,000 to 23,000 | 900 to 2,100 |
| With the fee account, at a fixed rate, while full backups follow one another | 25,000 | 119 to 228 |

- **Uniform transfers are bound by CPU,** at about 150 µs over all nodes: 42 on the store writers, 30 on the range loops, 28 on the coordinators and 27 on the network loops. The profile is flat. A transfer is
  three log entries on three replicas, and up to three requests. Sending and logging a range's prepares and outcomes in batches is the next thing to try.
- **With a fee account, one node coordinates everything,** and the three together use only 6.5 of their 12 cores.
- **Skewed transfers probably wait for nearly empty hot accounts.** The generator's accounts open with 1,000 and pay up to 100, so few debits fit side by side. This was not confirmed by counting.

**A change that lost** (the commit "Let more debits share a hot account") did two things. It counted committed credits before they were written, and let a decision wait five rounds for its key in place of 10 ms.
Skewed transfers fell from 16,400, 19,800 and 23,100 a second to 13,900, 12,100 and 13,500, in alternating runs on a quiet machine. The two were not measured apart. The guess is that the longer
wait prolongs deadlocks between the hottest accounts.

### A second attempt, which showed no gain

Three nodes had three cores each, on a machine whose other cores were overloaded. Their data was in `/dev/shm`, since the shared disk alone gave a
p99 of 142 ms at half of the peak. Every transfer credited the fee account, and the fixed rate was 12,000. Each row is one run.

| Build | Peak, a second | p99 at the fixed rate, ms | The same beside backups |
|---|--:|--:|--:|
| Unchanged | 24,400 | 35 | 27 |
| With both changes below | 23,900 | 42 | 114 |
| Those, on the build with several range loops | 29,300 | 87 | 246 |
| The same, with the loops always working in turns as beside a crowd | 25,500 | 21 | 54 |

The CPU for one transfer at the fixed rate ranged from 254 to 477 µs between rows, so these runs cannot tell the builds apart. A comparison on a quiet machine
was lost to a timeout that was set too short. Both changes were therefore taken out again, as unproven and not as refuted.

| Commit | Idea |
|---|---|
| "Coordinate transactions on a second loop when the first is behind" | At 28 µs a transfer, one loop can coordinate 36,000 a second, which is just the measured peak with a fee account. On three cores the node is probably out of CPU first |
| "Ask about held keys only once they have stalled" | Near the peak every hold is older than 40 ms, so a waiting export has the range ask about all of them |

A profile of the unchanged build was flat. The largest parts:

| Thread | Share of its samples |
|---|---|
| Store writer | Finding keys' newest versions 17%, ending holds 15%, preparing 13%, decoding entries 11%, publishing holds 8% |
| Network loops | Reading a prepare's keys early 25% |
| Range loop | Reading sums back after an outcome 6%, answering questions about holds 4% |

Batches of prepares and outcomes were not built. With 48 ranges and 50,000 transfers a second, a range gets about one of each in a millisecond, so they could help only at the peak.

### The cost to single keys

The aim is under 3%. Runs on the same busy machine show no cost, but are far too noisy to confirm that.

| Build | Puts a second | Gets a second |
|---|--:|--:|
| Just before transactions | 172,000 | 513,000 |
| With transactions and expiry | 191,000 and 163,000 | 525,000 |

## Expiry

[Keys that expire](expiry.md#a-vote-is-older-than-its-commit) says how votes allow for deadlines.

## The commit in 0.8.0, question by question

| Question | Answer |
|---|---|
| What does a read do at a held key? | Each hold has a *floor*, above which its transaction must commit. The read waits until the hold has ended, or its floor has passed the read's time |
| And an export? | A replica is sealed only up to its lowest floor. The export waits for that, holding nothing, so it neither delays nor aborts a transaction |
| What if no outcome comes? | The range asks the anchor's leader: after 40 ms if something waits there, and otherwise after 500 ms. The answer is committed, aborted, or a higher floor |
| How does a new leader know the outcome? | A decision is kept until every range has heard it, and only the leader that began a try may decide it. So a try without a decision is aborted |
| In what order do shared increments get their sums? | In the order of their timestamps, no two of which are equal on one key. A committed one is written once no undecided one has a lower floor |
| What about deadlocks? | The first try prepares all ranges at once, and waits only 10 ms for a key if it holds others. A transfer then begins with the account that kept it waiting, holding nothing else. After eight such tries, or at once for other transactions, tries take their ranges in key order and wait their turn. One that holds eight ranges goes on with several at once |
| Where do transactions wait? | A Redis gateway, like a coordinator, sends on only two at a time that must hold the same key alone. The rest wait there, oldest first, and take no room from writes of other keys. They pass one that is stuck for 4 s. Those that share a busy key wait apart from other writes too |
| How does a Java client's order hold? | Up to 40 writes of the anchor's group are in flight together, and each names the one before it. They prepare side by side, and propose their decisions in turn. One that is kept waiting lets go of its keys. For other keys the client waits for the answer |
| How is a scan of `run` checked? | Before the prepares, each range of the span logs a hold that keeps other writes out, and is then searched for versions since the scan. After a conflict, such a transaction pauses at random |
| How does a retry get the same answer? | The anchor's range has a receipt with T. The results follow from the keys' versions just before T |

Holds follow their keys, and decisions their anchors, through splits, merges and copies. Backups contain neither.
The code is in `range.txn` and `range.hold`, and [the journal](transactions.md) has the reasons.

A debit shares its key only if the balance covers it whichever of the pending debits commit. If a balance of 100 has a pending debit of 60,
a debit of 40 goes ahead, one of 101 is turned down, and one of 50 waits for the outcome of the first. Credits pass a debit that waits,
and may make room for it. If they do not, they are held back for a few rounds, so that it can be turned down.

Callers that share a client take turns once one has had to run again. A commit waits for one more run of each earlier caller that it would make lose again.
Code that hangs is passed after 2 s and twice the time of its last run.

No key is held while the code runs. Each key read with `get` or `multiGet` counts towards the write's limit, and
it may scan 256 separate spans. At the commit, writes to those spans wait a few milliseconds for each range that they cover.

| Case | Result |
|---|---|
| Keys of several `{tag}` groups, and over 4,096 conditions and steps or 4 MiB | `TOOLARGE`, and nothing is written. Each key counts 16 bytes extra |
| Unfinished transactions take over 2% of a node's heap | Its ranges prepare no more until some end. The client retries, or reports `OVERLOADED`. Each key counts 512 bytes extra, and an `EXPIRE` or `APPEND` its whole value |
| One transaction alone would hold more than that on a node, and over 24 MiB | `TOOLARGE`, and nothing is written |
| The client dies | The transaction ends without it |
| The anchor's leader dies | The transaction's keys are free soon after the range has a new leader. The client retries, and the write is applied once |
| Another of its ranges is down | The write gets `UNAVAILABLE` at its timeout. It holds its other keys for the first 4 s. Even then, reads and increments pass it after some 60 ms, and exports within a second |
| The anchor's range loses its majority in mid-transaction | The keys that it has prepared elsewhere cannot be read, written or backed up until that range is back or repaired. Other keys of their ranges are served as usual, and so are change feeds of those |
| A retry comes after `history.retention` has passed | The write is applied once. If it returns values, such as sums, its answer is `UNKNOWN` |
| Some of its keys are being restored | `RESTORING` in Java and `UNAVAILABLE` in Redis. A restore waits for the transactions that hold its keys |
