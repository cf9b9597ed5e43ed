# A short outage of the store failed a scheduled drill

**Found by** `python3 -m faults.days --all-options`.

**How it showed.** A drill fell due during 20 s without the bucket. It failed a second later with "cannot list", which raises the alert for backups that do not restore until the next drill.

**Cause.** Only the drill's restore waited for its collection. The choice of a moment before it tried once.

**Fix.** A scheduled drill's own readings try for five minutes, as its restore does. A refusal, such as a missing file, still fails it at once. So does an outage for `backup drill`, whose user is waiting.

**A mixed cluster.** No format changes.

**Test.** `ScheduledDrillTest.aShortOutageFailsNoDrill`.

**Cost.** A store that stays down fails the drill five minutes later.
