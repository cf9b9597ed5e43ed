# A full that began after a switchover's last write passed for its backup

**Found by** switching over and back with two schedules, in the simulator. No release had it.

**How it showed.** A full fell due between the source's closing and the pausing of its schedules. Without continuous backup, no incremental then reached the last write, so the new source could borrow no full.
If one did, the lone full after it made `status` name a gap once that cluster came back.

**Cause.** The switchover takes a schedule's last success for the end of what can be restored, but a full has only its own moment.

**Fix.** No scheduled full starts while a switchover has paused or closed the cluster.

**Left.** A full that was created just before the pause, and chooses its time just after it.

**Test.** `SwitchoverTest.norDoesOneThatFallsDueWhileTheSwitchoverIsCutOff`.
