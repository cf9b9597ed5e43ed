# An outage of under a minute was believed at once

**Symptom.** All machines reboot within seconds, and their clocks are 40 s ahead. A lock of 50 s has ended 15 s later.

**Cause.** Only an outage of over a minute went [on probation](../outage-on-probation.md). No machine has its ticks, so the error looks like a longer outage.

**The first attempt** lowered that minute to 4 s. It saved the lock, but a stop of 10 s with right clocks and no NTP then refused lifetimes for 603 s. That would have hit
every restart of containers that lose `/dev/shm`, so it was not kept.

| Option | Verdict |
|---|---|
| A probation as long as the outage | A lock that outlasts it still ends early |
| Jump at once, and refuse older keys for that long after their deadlines | Saves locks, but scans and backups still lose the key early |
| Save whether a time service had set the clock, and wait for it after any outage | It looked best, but leaves the wrong answer on every cluster without NTP, where wrong clocks are likeliest |
| **Put every outage on probation, and give containers a witness** | Built |

**Fix.** The wrong guess was that ticks are lost with `/dev/shm`. They are lost only with the boot. The file of timelines, which is saved every 15 s anyway, now also has a `TickNote`:
the boot's id, the steady clock and cluster time. If any node starts in the same boot, its ticks confirm right wall clocks at once. A note on a disk may be old or copied, so it never
refutes them. It replaces the old memos that `Timelines` kept for that purpose. 0.7.1 skips the field, so it needs no final upgrade.

The minute is gone. What is left is two seconds, by which clocks that count as right can differ.

**Cost.** Machines without NTP that all reboot within a minute refuse lifetimes for ten minutes, or until `clock accept`. They already did after any slower reboot.

**Tests.** `OutageOnProbationTest.aLockDoesNotEndEarlyThoughNoNodeKeptItsClock` and `containersThatLoseTheirMemoryNeedNoProbation` failed before. The `probation` scenario had left out
errors of under 90 s after a reboot, and now draws 10 and 40 s. It passed 1,000 seeds, and `outage` 400.

Five of 400 seeds of `time` failed, by a gap in its check. It excuses a lagging "now" during a probation, but looked only when the question was sent and when it was answered.
With slow clocks, short outages now go on probation too, and a question that waited through a restart spanned a whole one. It now looks in between as well.
