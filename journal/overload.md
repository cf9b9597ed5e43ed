# Overload that outlasted its cause

**Problem.** Cutting a zone off for 20 s in the Larkspur run gave 375,121 errors over 45 s. We had blamed retries of
refused requests. That guess was mostly wrong.

**How we knew.** `bench/overload zone --rate 100000 --ranges 4000 --clients 96` runs six nodes on one core each, and
freezes two for 20 s. A temporary patch counted what the nodes answered. In 0.2.0 they answered 105,000 to 240,000 leader
probes a second in the collapse, beside 13,000 to 70,000 operations and at most 47,000 refusals. That is up to eight
probes for an operation.

## Causes

| Cause | Change |
|---|---|
| Every answer that was 400 ms late started a search for its range's leader, of three probes or more. With thousands of ranges each late operation had its own, so the extra load grew with the backlog | Searches stand in one line for each leader. Time gives a line 5 to 20 turns a second. A search that gets somewhere earns it three more, so a failover still spreads in a few round trips |
| A follower answered each probe on its range loop, and then asked the leader whether it still led | Network loops redirect. A replica checks on its leader at most twice a second. This helps old clients too |
| The backlog sat in sockets and nodes, where nobody could refuse it, and a refused request came back every 100 ms | A window for each node in the client, for reads and for writes. The rest wait there, oldest first, and are refused once that has lasted 5 s |
| Heartbeats and votes queued behind every admitted request. Reasoned only | The range loop takes requests in slices |
| Catching up read one run of the log for each turn of a busy loop, and each range that waited searched 256 cached runs at every tick. Found by reading, since writes stayed behind after the zone's return | Eight loads at once, and no search while a load is awaited |

## The zone, before and after

One run each, with the nodes' data in memory, on a machine that was busy with other work. Two zones of these nodes can
barely carry the writes. The 0.2.0 run was already collapsing before the freeze. Another 0.2.0 run,
with a heap that was not touched in advance, fell to 14,000 to 35,000 answers a second and stayed there.

| Build | Answers a second while frozen | Errors | Errors after the zone's return | Write p99 20 s after |
|---|---|---|---|---|
| 0.2.0 | 12,000 to 44,000 | 208,746 | 52,294 | 24 s |
| All but the last change (`afa8695`) | 66,000 to 125,000 | 124,128 | 124,128 | 15 s |
| All changes | 90,000 to 107,000 | 6,173 | 0 | 0.7 s |

`OverloadTest` keeps the client's part, in simulated time: at three times the capacity, over 90% of it goes to useful
answers, and the backlog is gone 4 s after the load drops to half.

## Admitting writes by their delay

With all of the above, writes still stayed slow for 15 s after the zone's return, or after a burst. A node admitted 24 MiB of
writes, which was about 7 s of work here, and the spare room of 192 clients filled that. So a node that has had three seconds'
work waiting twice in a row now admits one second's work, until it has refused nothing for a second.

`bench/overload burst --rate 70000 --ranges 4000 --clients 96`, one run each, side by side on a crowded machine:

| The steady traffic | Limit on memory only | And on delay |
|---|---|---|
| Write p99 in the three windows of 5 s after the burst's last | 10.6, 16.1 and 18.2 s | 7.7 s, 44 ms and 18 ms |
| Errors | 229,417 refusals, and 12,615 timeouts | 43,548 refusals |

A first form limited at one second's work, and cut the client's write window to half a second, so that one large batch would not
be refused. At 100,000 a second it also recovered sooner, but refused 37,000 writes in a stall before the burst, and failed
`OverloadTest`.

## Choices, and what failed

- **A turn for every blocked search every 2 s** kept ranges without a majority from hiding the others. With many ranges
  leaderless it was the same storm again, at 100,000 probes a second. Now 32 of a line get that turn.
- **A write window of half a second, and slices of 1,024,** seemed to cost writes: 17,000 to 20,000 a second while
  frozen, against 19,000 to 27,000 without the slices. A node that is behind catches up by making larger batches. Now
  the window is 2 s until the client begins to refuse, and a slice is 8,192. The runs were too noisy to be sure.
- **Refusing after 2 s of waiting** would recover sooner, but turn a failover's backlog into errors. Reasoned only.
- **Newest first** would give new requests normal latency at once, but a key's writes must keep their order. Reasoned only.
- **Deadlines in requests,** for nodes to drop expired work, need a new protocol version. With the backlog in the client
  little should expire in a node. Reasoned only.

## Still missed

**Recovery takes up to five seconds on saturated nodes,** and a write that queues behind earlier writes of its key can wait 14 s.

**Through the Redis protocol** (`burst --redis --rate 50000 --burst-rate 300000 --clients 96`) there were under 120 probes
a second, and goodput reached 149,000. But the slowest answers took 15 s, the steady traffic had 43,981 refusals, and
latency was normal only some 10 to 15 s after the burst. Not traced, and 0.2.0 was not run. A request that waits in a
socket has no age that the gateway can see.

## Refusals within three seconds

In 0.3.0 the fault test saw refusals after 8 to 11 s. There were four waits.

| Wait | Change |
|---|---|
| The client's patience was a quarter of the timeout, 5 s | A tenth |
| A write behind an earlier one of its key was in no queue, so nothing refused it | The sweep that looks for timeouts refuses whatever a node has not taken. `Patience` is gone |
| The write window held 2 s of work | Half a second, like that for reads. The longer one never had a clear gain |
| A Redis pipeline ran one command at a time once memory was short | Large commands are refused at once ([memory-budgets.md](memory-budgets.md)) |

An operation that is older than 2.5 s is never refused. It has outlived a failover or is part of a batch, and a late refusal
would only waste its wait. So part of the gain is by definition, and the slowest success has to be read beside it.

Four clients sent 256 KiB writes for 15 s, and a fifth small ones. One run each. The first two rows shared a busy machine, and the
changes were not measured apart:

| Build | Slowest refusal | Slowest large write | Small writes: median, slowest |
|---|--:|--:|--:|
| 0.3.0 | 3.4 s | 7.9 s | 442 ms, 4.3 s |
| Now | 2.4 s | 2.8 s | 50 ms, 1.0 s |
| Now, on 16 quiet cores and a shared disk | 2.4 s | 4.3 s | 40 ms, 1.7 s |

**What failed.** A stall just under the patience looked like lasting overload, so a gap in a node's answers now restarts the
patience sooner. With a gap of 0.5 s, `OverloadTest` left 6,016 operations behind where it allows 50: a busy node answers one
client in bursts. It is 1.5 s.

**Still missed: the Redis protocol.** In the fault test's flood, on four nodes of two quiet cores, the Java clients' slowest refusal
took 2.7 s, but the Redis connections' took 3.6 s. There a refusal leaves only after the replies before it, and the slowest success
took 4.1 s. We guessed that this was 2 s in the gateway's window and the rest in the leader, and gave large requests half of the
patience. The Java clients' slowest large success fell from 8.1 to 2.1 s, with about 40% fewer of them served, but the Redis figure
was 4.6 s (one run each), so that was not kept. Next, time a command from its first byte: it may be waiting in the socket of a
gateway that has one loop.

**Not simplified.** The two sizes of spare room, and the paces of searches, were kept without being measured again.

**A new client** paid for loading Jackson and Netty in its first request. It now does that in the background from `connect`.
On a quiet machine, in a new JVM each time, the first `get` went from 486 to 653 ms to 272 to 327 when made at once, and from
499 to 650 ms to 22 to 26 when made a second later. `connect` takes about 300 ms in both.

## The Redis refusals

We traced every large command in the gateway's client through the fault test's flood. The slow ones had waited 1.6 to 2.3 s
in the client's window, all through the flood, and then about a second in their leader. The guess about the socket was wrong.

A window sheds only while new work keeps coming, so that a batch is left to finish. But the gateway's memory refused the new
work before the client saw it. So the flood looked like a batch, and the refusals queued behind its successes.

| Option | Verdict |
|---|---|
| A shorter patience for large requests | Tried before. It also shortens the time after which nothing is refused, and a failover would outlast it |
| Limit the gateway's memory by delay, as a node's backlog is | That reacts after seconds, so the first commands still miss. Reasoned |
| **The gateway tells its client when it turns a large command away** | Chosen. Those that have waited 250 ms without a leader taking them are refused too. Nothing changes until the gateway refuses anyway |

With a heap so large that the gateway refuses nothing, a refusal can still follow a success of 2 s plus its time in the leader.

## A client's own transactions

The fault test's flood [made a Java client's writes time out](bugs/writes-behind-a-clients-transactions-time-out.md) behind its own transactions.

| Option | Verdict |
|---|---|
| Send transactions of one key without waiting | No one range sees all that they must follow. It needs a new protocol. Reasoned |
| A window's rule: refuse after 2 s behind | Two ranges that fail over one after the other would look like overload, and so would a cold client 3 s behind. Reasoned |
| Call the timeout `OVERLOADED` | The backlog would still outlast its cause, and writes sent at the last moment would still be `UNKNOWN`. Reasoned |
| Refuse after 2 s, if at the best of its last three paces the backlog takes over 5 s | Not enough alone. Writes from before the third slow answer still waited 18.5 s |
| **That, and a late refusal for those, from 10 s on** | Chosen. It is an exception to "early or never", for writes that were never sent |

In `OverloadTest`, at twice the pace that can be served for a minute, 633 writes succeeded before, and over 1,080 of a possible 1,200 now.

These are all our runs of `python3 -m faults local --seconds 70 --faults overload`, on six cores:

| Build | Range loops | Cores | The Java client's slowest write | Result |
|---|--:|---|--:|---|
| f770d060 | 3 | Shared, at a load of 90 to 310 | 20.3 s | **Failed,** with 385 `UNKNOWN` and `UNAVAILABLE`. It was stopped before its verdict |
| f770d060 | 3 | Its own | 17.2 s | Passed, since the flood ended before the timeout |
| f770d060 | 1 | Its own | 18.9 s | The same |
| Early refusals | 3 | Its own | 18.5 s | Passed. In most of the flood, writes were refused after 2.1 s |
| Early and late | 3 | Shared, at a load of 65 to 125 | 18.3 s | Passed, though Redis clients' median write reached 8 s |

Release 0.6.0 was not run, since it has no transactions. Where one transaction alone takes over about 5 s, a timeout is still possible.

**After an outage** cold nodes set the pace by which the outage's backlog is judged. In `OverloadTest`, after 8 s without answers and 5 s of slow ones, 47 of 1,400 writes are refused.
The line itself ends 196 writes where their order allows 200. The wait could be excused, as after a switchover. That was not tried: on nodes that stay slow it turns refusals at 2 s into refusals at 10 s.

**A gap in the test.** In all five runs the flood's six Java clients sent nothing: their JVM had not started by the time the Redis flood ended. The checker does not notice that.

## The client's windows in 0.8.0

A client limits the requests that it has in flight to each node. This *window* is about what the node answers in half a second, plus
256 requests. The 256 become 32 once the node has been behind for a while, and the window shrinks after a refusal.

Reads, writes and requests over 16 KiB have separate windows, so no kind waits behind another. A large request counts once for each 16 KiB.
Requests that do not fit wait in the client, oldest first. A range with fewer than 16 requests in flight does not wait for another range's backlog.

| Situation | Result |
|---|---|
| A burst, a failover, a large batch sent at once, or an outage's backlog that is shrinking | Requests wait |
| A request has waited for a tenth of the timeout (2 s), and its node is refusing, or is behind while new requests keep coming | It fails with `OVERLOADED`. Until the overload ends, other requests of that kind to that node fail after only 250 ms of waiting |
| A request has waited half a second longer than that without being refused | It is never refused, and is tried until the timeout |

So with the default timeout a refusal comes within 2.5 s. A longer timeout rides out a longer burst, and a shorter one refuses sooner and recovers sooner.

A client's transactions that have a key in common take turns, so they can pile up even on idle nodes. A turn lasts about as long as a put if
that key is their anchor, and otherwise for the whole transaction. They and the writes behind
them are refused after 2 s too, if new ones keep coming and the backlog would take over half of the timeout. The client needs three
slow answers to tell that from a failover. A write that is past its 2.5 s by then is refused late, from half of the timeout on.
