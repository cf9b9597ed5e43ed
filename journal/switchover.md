# Switchover

## The problem

A planned failover meant stopping the applications, taking an incremental and promoting. Scripted, that paused writes for 6 to 9 s, of which the
incremental took 3 to 6. Nothing kept the old source from taking writes again, and the way back was a full copy.

## How the last writes get there

| Option | Result |
|---|---|
| Through the collection, with no pauses between the steps | A prototype took 1.9 s for one round through a bucket, and 0.45 to 0.8 s through a folder |
| A lasting link between the clusters | Not built. They would need each other's addresses and certificates, for a minute's use a year |
| The command follows a change feed and loads what comes, under one token | The prototype, at 0.2 to 0.8 s. But a load that a frozen node sends late puts an older value over a newer one |
| **The command relays in passes, each with a token of its own and one row for each key** | No load can undo another, so pages need no order, and any node can take any. The last token is raised before the pause |

A pass reads as a feed does, but waits for no rate: a low `export.rate` would otherwise be the clients' pause.

## Who decides

The source's metadata group commits "moved". Before that a pause ends by itself after 5 s, or with the leader's term. The first sketch had the standby
commit "prepared" beforehand, as in two-phase commit. That is not needed: the source keeps its keys until the standby has opened, so the standby may
give a relay up at any time, and a repeat relays again from the closed source. It saves a round trip in the pause, and a state in which the standby is stuck.

The price is that a standby which dies between its last load and its opening leaves both clusters closed. The source cannot know whether it had opened.

## The fence

| Option | Verdict |
|---|---|
| A flag in the settings, which nodes check at the door | No log entries. But a node that has not heard serves on, and a retry would be refused before its receipt is seen |
| A restore's fence | It drains transactions, and comes after receipts. But no standby's job can stand beneath it, and lifting it breaks history, so an aborted switchover would end every feed |
| **A fence of the cluster's, beside those of jobs** | Like the gate, it shuts out only clients. Once lifted it leaves only its token |

A request pays nothing for it until the first switchover. From then on each range has two or three more entries in a list that every request walks, and one more for each return.

## Writes whose answers were lost

A client may make a write in the successor only once no attempt can have landed in the source, **or ever will**. The second half was easy to miss: the source
opens again with the way back, seconds later, and an attempt may be on its way for 18 s.

| Option | Verdict |
|---|---|
| Relay the receipts too | They are in the ranges' states, not in their keys, and their times are the source's |
| Let no cluster open within 30 s of closing | `job promote` and `reopen` would wait too |
| Refuse attempts from before the opening, at the leader | One that is checked before the opening is applied can be logged after it |
| **A closed range gives each write a receipt, "turned away"** | Decided in the log. It needs a second token, since a pause that ends must leave none |

A transaction that a part turns away logs that as its decision, at the anchor, where an earlier attempt's receipt would be. Two paths
[missed this](bugs/closed-look-up-passes-for-a-receipt.md). A write that follows one which was turned away is turned away too. One gap in order is left, and is
only reasoned: a write whose every attempt was lost, and whose retry reaches the source after it has opened again, can pass the write before it.

## The client

A paused client sends one probe, and holds all else. Retries at the usual pace would be ten times the traffic, and each write among them a log entry.
Meanwhile it connects to the successor and fetches routes. On the move, every operation is copied to the new cluster at once, in order. One whose outcome
is unknown holds its place there until the source has answered. Waiting for all of those first would have been simpler, but one dead node would then stop the whole client.

The standby is paused too, from before the source's pause, and has the users by then. So a client that comes early waits, and is not refused.

## Versions

They do not survive, and may even fall: a key that the successor never wrote has its old version again after the way back. That exposed two things.

- A load skipped any row that the range already had. A key that went from x to y and back to x in the successor so kept its old version, and a stale `putIfVersion`
  succeeded. Now only rows that were loaded behind the present fence are skipped.
- The load generator took a changed version for a wrong answer, 635 times in its first run.

## Measurements

MEASURE
