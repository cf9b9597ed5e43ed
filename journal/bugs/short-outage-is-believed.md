# An outage of under a minute is believed at once

**Open.** `OutageOnProbationTest.norDoesItEndEarlyAfterRebootsOfAll` is expected to fail.

**Symptom.** All machines reboot within seconds, and their clocks are 40 s ahead. A lock of 50 s has ended 15 s later.

**Cause.** Only an outage of over a minute goes [on probation](../outage-on-probation.md). No machine has its ticks, so the error looks like a longer outage.

**What was tried.** With `WallLead.SHORT_OUTAGE` at 4 s, the lock is refused and not freed, and the other tests of the probation, outages and wall clocks pass.
But a reboot of 10 s with right clocks and no NTP then refused lifetimes for 603 s. So would a restart of containers that lose `/dev/shm`, on a host without NTP. That was not kept.

The other options are reasoning.

| Option | Verdict |
|---|---|
| A probation as long as the outage | A lock that outlasts it still ends early |
| Jump at once, and refuse older keys for that long after their deadlines | Saves locks, but scans and backups still lose the key early |
| Save whether a time service had set the clock, and then wait for it after any outage | The best: it costs clusters with NTP seconds, and the others nothing. It needs a new field on disk, so a final upgrade, and thousands of seeds |
