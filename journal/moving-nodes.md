# Nodes that move, and copies that run beside their originals

**The problem.** On Kubernetes each restart gives a node a new IP address and an empty `/dev/shm`. In 0.6.0 a rolling restart stopped all writes for 31 s.
Looking names up again ([names](names.md)) brought that to 0.2 s on real processes. The `addresses` scenario was written to find what was left. It adds
name servers that lag by up to 15 s, IP addresses that pass from one node to another, and nodes that advertise their IP addresses.

## When is a node ready?

| Option | Verdict |
|---|---|
| Ready once it serves, as in 0.6.0 | A node that can call out looks well while no peer can call it |
| Ask the metadata leader | Not built. A node could then not become ready while that group is down |
| Ask each peer whether the node lags in a range that the peer leads | Chosen. A peer that answers the call but no heartbeat has a stale address |

With only that, 9 of 200 seeds still stalled a write for just over a second. In those that were read, the next node had stopped within a second of the last one's start, when that gives no vote.
So readiness waits that second out. A first guess, that leases are not handed to a node for 4 s after its return, was wrong: a stopping node ignores that rule.
Two more seeds stalled when the simulator had cut those 4 s to under a second, so that wait now lasts at least as long as a promise.
One seed in 500 still stalled at the first stop after `init`, when [a lease crossed the news of the stop](bugs/lease-that-crosses-a-stop-is-kept.md).

Real processes showed two wrong guesses. Release 0.6.0 was thought to refuse the question with `ERR`, but says `UNAVAILABLE`, so each step of an upgrade waited ten seconds
for peers that were up. The question now waits for the upgrade's end. And a node that rebooted with a full disk blamed its peers, and advised `node lost`.
It now asks for room. It stays unready until then, since its ranges would stop with the next node.

## All nodes move at once

Only the metadata leader changes a node's address, and its voters cannot elect one without finding each other. A node without a leader now dials a member where the join list
shows it, if the member's disk answers there and not at its recorded address. That is neither saved nor passed on, and the recorded address wins as soon as it answers.

## Two processes with one id

Version 0.6.0 promised only the process at a node's address anything. A name can lead each peer to another process, and back again. In 7 of 200 seeds a node voted twice, two processes
led one term, or an acknowledged write was missed. The cause was that a copy had to be only one position ahead of its original, which goes on by itself and is never checked again.

| Option | Verdict |
|---|---|
| A peer never goes back to a run that it has left | Not built. A restart of the peer or of the original forgets that |
| A copy's position leaps at its start | Not built. An old copy that reached one absent peer would make the right disk look old |
| It leaps once a replica could be let in, and then needs its peers' word again | Chosen. Peers already keep positions on disk, so no message or file changes |

Three more rules were needed:

- A peer does not confirm the leap while its promises to or from the former run last, since that may still hold a lease.
- Nor does it take the new run's resignation until then. Without this, 13 of 600 seeds read an old value from a frozen original.
- It refuses the leap if the original has gone on since the copy was made. Otherwise the copy had lost entries that a leader counted on, and never caught up.
  That rule at first [took sound disks for copies](bugs/sound-disks-taken-for-copies-after-an-absence.md).

**Cost.** One more sync and round trip after a reboot. A leader that restarts within a second frees its followers no sooner than one that stays dead.
If peers disagree on which twin got further, both set their data aside, which is one lost disk.

**Left.** A peer keeps the last rule's evidence only in memory. If it restarts at that moment, the copy is let in with its log in doubt, as after a reboot.
An original that no peer reaches [asks them, and goes](bugs/unreachable-original-keeps-replacing-cluster-time.md).
