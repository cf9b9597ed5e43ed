# Ending the needless waits after a reboot

## The problem

A rebooted node cannot know that its disk is current ([why](old-disks.md)), so up to 0.3.0 each replica waited for every other
voter, for ever if one was dead. With five replicas, one dead machine and two reboots, one at a time, stopped a range that had
four intact copies up. Nothing said why: `/readyz` answered 200, `status` hung, and the way out was to restart every node with a
flag.

Any new rule had to lose nothing when one disk, of any node, has been rolled back to any moment.

## A leader that does without the replica

If a leader holds its lease with a majority that leaves the rebooted replica out, it has every committed write, and the
replica can catch up from it. The trap is a vote that the replica gave and has forgotten. A candidate that still holds it can
win later, while the replica is acknowledging the old leader's entries.

| Way to void such votes | Verdict |
|---|---|
| Every vote carries the incarnations that its voter knows, and a candidate drops votes from earlier ones | Needs no clock, but adds a list to every vote, which voters must keep durably. Reasoned |
| The replica asks a majority for their terms | Its idea of the members may be old, and it does not stop a campaign that is under way. Reasoned |
| **No campaign counts a vote after 2 s, and the replica asks only after 2.2 s** | Chosen. Leases assume as much of clocks, and no campaign was meant to last longer |

This does nothing for three replicas with one dead: there is no leader without the rebooted one.

## A peer that was shut out

Node 1 is dead, node 2 reboots, and node 3 has been up all along. Node 3 cannot tell this from "node 1 came back, committed a write with
node 2 behind a partition, and then node 2's disk was rolled back". So node 2 must have made that impossible beforehand.

| Option | Verdict |
|---|---|
| A node that was away needs every voter's consent to return | If node 3 then dies and node 1 returns, a majority on sound disks waits. It swaps one wait for another. Reasoned |
| It needs the metadata group's consent | Puts that group on the data path, and it may be the range that waits. Reasoned |
| **Each node logs whom it still deals with, and widens that only once any one of them has seen it do so** | Chosen |

The witnesses need no new message or record. They already remember how far the node's log has been, so a disk from before the
lifting is simply found to be old. A witness counts only while it is the same process, which spares it a sync.

- **Two witnesses at least,** or it is the first option again. So a cluster of three never shuts anyone out, and still waits. A
  node with too few peers starts heartbeats to two more while one is absent.
- **Every witness must be there after the reboot,** since any one may have seen the lifting. Nodes of the same zone are therefore left
  out, or a rack's reboot would prove nothing.
- **Our wrong guess** was that the witnesses prove the disk current. They do not: a leader's own sync can complete a majority, and
  the client be answered, before any peer hears of it. They prove only who can hold what it lost. So the vote stays in doubt, and
  carries an *alibi*, which tells the candidate whose agreement it can do without.
- **A voter that restarted spoils the alibi.** As leader it can have committed an entry on two followers' word, and lost its own copy
  together with its memory of their positions.

The price: a returning node stays out while all of a peer's witnesses are away too, which takes three nodes away at once.

## What still needs an operator

All machines lose power and one does not return; or two nodes go within three seconds of each other; or a witness restarts while
the node reboots. `node lost` goes from any node straight to all the others. It is kept only in memory, and dropped when the
node is heard from, so that a word given by mistake does not weaken a later reboot.

## Found on the way

A leader that rebooted within its followers' promises kept them bound: its node's heartbeats renewed the promises, and the waiting replica
answered nothing. A range with a sound majority then elected nobody. A transcript showed it, and the replica now says that it no longer leads.

`Doubts` had a repair for a directory that was taken back to 0.1.0 and then upgraded again. Both later releases ran it at their first
start, so we removed it. Such a directory that comes straight from 0.1.0 may be taken for an old disk, and rebuilt.

## Do the tests notice?

| Planted bug | Transcripts | Seeds with `RebootPlot` |
|---|---|---|
| A lockout ends without a witness | Fail | 1 in 100 fails |
| A witness that has restarted still counts | Fail | Not tried again |
| The witnesses are not asked after the reboot | Fail | Not tried again |

At first all three survived 400 seeds. The plot's pauses were mostly too short for a lockout, and it often chose two nodes that shared no range. And when its
partition healed, the frames that had been held up arrived and gave the old disk away. It now breaks the connections too.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| Case | Takes |
|---|---|
| Every other voter of its range is up | Under a second |
| The missing voters had been down for three seconds before the reboot, and the node's *witnesses* have kept running since | Under a second |
| The range has a majority without it, as with five replicas | Under three seconds |

A node's witnesses are the peers that it still hears from, outside its own zone. They must span two zones. If they do not, the
peers in its own zone are witnesses too, and all of them together must span two. So the second case needs at least four nodes. For example,
take one node in each of zones a, b, c and d. Node a is down when b reboots, and c and d vouch for b.

If none of the three cases holds, a missing node may have the only copy of an acknowledged write, and the range waits. That happens when all machines
lose power and not all return, or when one of three nodes is down and another reboots. After four seconds `status` and the
node's log name the missing node, `/readyz` answers 503, and `StillframeWaitingForPeer` fires.

| The missing node | What ends the wait |
|---|---|
| Will be back | Start it |
| Is gone for good | Run `stillframe node lost ID` and, once `status` shows it as down, `node remove ID`. Starting a node with an empty directory at its address also works |

`node lost` needs no metadata leader and no restart, and is refused if the node answers.

- The command tells every node that it can reach, and exits with 1 if it missed any.
- It loses no write, unless the disk of a waiting node really was rolled back.
- A node forgets what you told it when it restarts, or hears from the lost node. `node start --lost-node ID` tells it at a start.
  A range may need all its voters to know, so `status` can ask for the command again after a restart.
- If the waiting node's directory is a copy, or is known to have been rolled back, an empty node at the old address does not end the wait. You must name the node as lost.

The only node of a cluster has no peer to ask, and its disk could be a snapshot from before the cluster grew. With `--single-node`, it
serves three seconds after a reboot. Without that option, it waits until a member of its cluster answers at an address on its `--join`
list, or until all other nodes on the list answer. If the list names no other node, it never serves. Take `--single-node` out of every start script and machine image when the cluster grows.

When a node returns, each peer lets it back in only after telling one of its own witnesses. So if those two are cut off from all other
nodes, they do not serve together. Witnesses span two zones, so the loss of one zone never keeps a node out.
