# Pacing the clients' searches for leaders

**Problem.** The first rehearsal of Larkspur ran 12 nodes on 2-core virtual machines, with 2,800 ranges and 168
clients that offered 230,000 operations a second. The machines could not hold that, which was no surprise. The surprise
was that about 15,000 a second got through, while the same clients got all of 40,000 through when they offered only
that. Overload had turned into collapse.

**Cause.** This comes from reading the client, and was not profiled. An answer that is 400 ms late starts a search for
its range's leader. A search asks every member, and asks again at least every 50 ms. The slow leader has one probe
outstanding, but its two followers answer at once and are asked again: 40 probes a second for each late range in each
client. With thousands of ranges nearly every late operation has a search of its own. Each search also fetched 128
routes from the directory now and then. A dead node sets off the same thing on the few nodes that share its ranges.

| Option | Verdict |
|---|---|
| Back off further in each search | Adds that pause to every failover. Reasoned only |
| Do not search while the node answers pings | A node that is cut off from its peers but not from the client would hold requests until their timeout. Reasoned only |
| Take turns | Chosen |

The ranges of one node get new leaders together or not at all. So with more than four searches, each asks again only
after 25 ms times their number, and at most a second. Since they are staggered, one of them is always asking. When one
finds a new leader, all ask at their next round. A refresh now fetches 4 routes. In the simulator, a client finds the new
leaders of all of a dead node's ranges within 2 s (`ManyRangesTest`).

**Cold clients.** A client used to find missing routes one call at a time, and every client asked the first of its
addresses. Now it asks in rounds that double up to 16 calls, from evenly spaced keys among those that wait, and begins at
a random address. In the simulator, with 14,000 ranges and lookups of 100 ms, 2,000 reads went from 24.4 s and 240 calls
to 2.0 s and 251 (`ColdClientTest`). We had expected the sorted keys to save calls too. A node answers a request for a
page from hints up to 10 s old, to spare the metadata leader; that was only reasoned. `AsyncClient.fetchAllRoutes` still
reads the directory once in key order, and the load generator calls it before it starts.

**Many ranges without a leader.** A line gave 21 turns a second in an outage. With 299 ranges leaderless, the one that got a
leader stayed hidden for 9.2 s, and the test of that had been cut to 39 ranges. A turn for every search was the storm that the
lines exist to prevent. Pages from the directory can be 10 s old, and need the metadata group (reasoned). So once a second a
line sends each surviving member one call with the keys of all its blocked searches, and hears the leaders' terms. A search
whose term has risen gets a turn at once. The test is back at 299 ranges and 3 s, and allows 600 questions in 7 s. Nodes of
0.3.0 do not know the call, and their ranges are found by turns as before.

**Which constants earn their place.** We hoped to replace the lines with one window and one retry budget, and took each of
the eleven out in turn. One client wrote 1,000 times a second to 900 ranges of the model cluster, in simulated time, and a
third of the ranges lost their leader. Each cell is the longest write in ms, and then the probes.

| Without | Elected after 1 s | Over 1 to 2 s | After 8 s | Only slow | Outcome |
|---|---|---|---|---|---|
| Nothing | 1,113; 1,059 | 1,983; 1,797 | 8,213; 1,347 | 2,677; 311 | |
| A fixed limit on saved turns | The same | The same | The same | The same | Removed: the line's length limits them |
| 16 turns at each review | 1,101; 1,056 | 1,951; 1,703 | 8,213; 1,297 | The same | Removed: the survey asks for all |
| A pause of their own for checks | The same | 1,948; 1,632 | The same | 2,702; 162 | Kept: with the outage's pause, a silent leader's failover broke `ClientRetryTest`'s limit |
| The slower pace of an outage | The same | The same | 8,095; 1,633 | The same | Kept: a fifth fewer probes, for 0.1 s |
| The gap between a search's turns | 1,102; 1,273 | 2,005; 1,847 | 8,213; 1,362 | The same | Kept: a sixth fewer probes |
| The wait for an answer | The same | The same | 8,212; 1,340 | The same | Kept, unproved: real followers hold a probe during an election, and the model's do not |

So nine are left. The sharing of turns between lines shows only when many nodes are lost, and was not taken out.
