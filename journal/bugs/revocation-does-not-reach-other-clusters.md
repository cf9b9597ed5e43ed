# A revocation reached neither a recovered cluster nor a former source

**Found by** the tester of operators' tools, and by reading. After `init --restore`, a replayed `user set` gave a leaked certificate its rights back. An admin who was revoked on a successor could still steer the former source.

**Cause.** Backups said nothing of users.

**Fix.** They name the revoked users and the admins. A cluster that opens bars those names, and a standby shuts out whom its source has. That lags by as much as the standby does. See [the decision](../inheritance.md#users).

**Test.** `InheritanceTest.aRecoveredClusterKnowsWhichNamesAreRevoked`, and the one after it.
