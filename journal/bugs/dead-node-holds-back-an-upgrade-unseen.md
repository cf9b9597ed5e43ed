# A dead node held back an upgrade, and nothing said so

**Found by** the tester of the operator's tools, before 0.6.0 was released.

**How it showed.** Beside a dead node of 0.5.0 that held nothing, the first comparison of replicas never began. `status` looked as
it does once that is over.

**Cause.** A release counts only once every node that may return has reported it. That is right, but was not shown.

**Fix.** Once all live nodes run this release, `status` names the others, and says to start or remove them.

**Test.** `FitnessTest.statusNamesADeadNodeThatHoldsBackTheRelease`.

**Cost.** None.
