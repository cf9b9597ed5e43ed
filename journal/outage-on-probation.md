# An outage on probation

## The problem

After a reboot of all machines, only wall clocks tell how long the cluster was off, and cluster time can never go back. On real processes, clocks that were three days
ahead for 30 s expired a key with a day to live, and left cluster time three days ahead for good. With ticks at hand it was no better: a restart
with a clock 58 s ahead was within `clock.max-jump`, and freed a lock of 50 s after 5.

[Running time](running-time.md) saves history and backups. It cannot save keys, whose lifetimes must run on through a real outage.

## Options

Only the last was built. The others are reasoning.

| Option | Verdict |
|---|---|
| Take no writes until the outage is confirmed, as 0.7.1 did beyond 90 days | One constant to change, and "now" never lags. But a cluster without NTP would be down for ten minutes after every long outage, for keys that it may not even have |
| Jump at once, and let lifetimes count running time | A session would outlive a real outage, and `EXPIREAT` would mean nothing. Cluster time would still be ahead for good |
| Lag, and refuse nothing | Shows keys that have expired. A lock that is taken meanwhile ends at the jump |
| **Lag, and refuse just what depends on the outage** | Built. At first only for gaps of over a minute, which [was a mistake](bugs/short-outage-is-believed.md) |

## How it works

A start already had a provisional state, in which cluster time moves up as more nodes come. The probation only holds that step back until there is a witness:
most kernels' time services, the ticks of a machine that has not rebooted, an operator, or ten minutes of the same reading.

No message says that a timeline lags. A node can learn a timeline from any peer's heartbeat, whose format 0.7.1 must read. So each node decides alone: it refuses
while it has not heard that the time is settled, and any wall clock that it hears is over two seconds ahead. It takes the latest clock, and not the median, since a
node with a slow clock may have heard only one peer. That also covers the older lag of a start whose clocks disagree.

Conditions are evaluated when an entry is applied, where a replica's own doubt must not count. So the leader looks a write's keys up before it logs it, as it does for watches.
No write gives a lifetime meanwhile, so a key that passes cannot become doubtful. A plain put needs no look-up.

| Detail | Reason |
|---|---|
| A node keeps no clock in `/dev/shm` while it may lag | After a restart, those ticks would prove that there was no outage, and the lag would stay |
| One kept clock refutes the wall clocks, where it took a majority | Ticks do not run ahead. A machine that missed a pause can now leave a lag, which `status` names and which destroys nothing |
| A note of the ticks on the disk can confirm, but not refute | A stop over a weekend needs no probation. A laptop's virtual machine, whose ticks missed its sleep, still takes up the time by itself |
| It reads the kernel's maximum error, and not `STA_UNSYNC` | A time service may leave that flag set. The error is 16 s from the boot until one lowers it |
| The systemd unit lost `ProtectClock` | That filters `adjtimex` even for reading. The node has no capability to set the clock |
| The client does not retry this refusal | It first did, as for any `UNAVAILABLE`. Each refusal then took the whole timeout, and held up the Redis replies behind it |
| A repair waits for the probation | By a lagging time, the new ranges would repeat the lost nodes' timestamps. Two tests of the repair showed that |
| `clock accept`, in place of raising `clock.max-jump` and setting it back | It cannot be left on, and needs no metadata leader, which a repair may lack |

## What the simulator found

The `probation` scenario judges every answer by the true time. Its first seeds found two mistakes in the first draft.

| Seeds | Mistake |
|---|---|
| 9 of 100 | Synchronised clocks also had to agree within 2 s. After two hours the simulator's had drifted further apart, and the probation ran its full length. A majority of them needs no agreement, since one has then reached the median |
| 2 of about 110 | A scan got its time during the lag and read its page just after the jump, when nothing was screened any more. It showed a key 6,616 s after its deadline. Reads at such a time are now screened for 30 s longer |

## Cost

- Outside a probation, a request reads one more volatile field. No sync or round trip is added.
- In one, each write that reads a key is looked up first, and "now" lags by the outage. The `time` scenario used to forbid that. It now allows it while a node says that it may lag, and only with wrong clocks.
- A start beside one absent node, of seven or more, must wait out the 20 s that this node may have stamped beyond the saved time. A jump used to cover them. The `outage` scenario
  demanded writes within 20 s from clocks that were an hour ahead, and 26 of 100 seeds failed on that. Those seeds now get the 40 s of other wrong clocks. Jumping by just 20 s would
  have met the old limit, but expired keys on a wall clock's word.
- Without NTP, lifetimes are refused for ten minutes after all machines have rebooted, or until `clock accept`.
- Wall clocks that are set forward by a minute are followed only by drift, in 33 hours, or on `clock accept`. Times of day in `--as-of` are refused meanwhile.

## Was the old limit wrong?

A second reader checked the longer limit of the `outage` scenario, since a failing fault test is no reason to change it. The old one did rest on a wall clock.

The absent node may have stamped 20 s beyond the saved time, so no write can be revealed until cluster time has passed that. After an outage of 1 s, that takes a wait or a jump.
The scenario always gave right clocks 40 s for the wait. It gave clocks that were an hour ahead only 20 s, which only a jump meets, and a jump puts cluster time ahead of the true time.
With such clocks, the nodes cannot tell an outage of 40 s from one of 1 s, so they must wait there too.

The scenario never noticed that price. It now fails if cluster time is ever a second ahead of the true time. A planted jump of 20 s fails that check.

## Left

- While a node still runs 0.7.1, [the wall clocks are believed](bugs/time-lags-beside-an-old-node.md) as before.
- Clients of 0.7.1 retry the refusal until their timeout.
