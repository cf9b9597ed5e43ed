# The audit could rebuild the one replica that had an online restore's rows

**Found by** seed 10 of the `online` scenario, with the job paused as its cluster opened.

**How it showed.** `status` blamed a healthy machine, and its replica was copied again. No client got a wrong answer.

**Cause.** The birth is fixed before the entry that lifts the gate. The audit compared a range at a time between the two. Two replicas were sealed there, and still had the gate and no rows.
The third had gone on and loaded rows, which are stamped with the birth. The guard for unloaded keys did not hold for the first two, since they knew of no unloaded span yet.

**Fix.** A replica shows no state to readers of sealed data while the gate is its only fence. It has no rows then, so nothing goes unchecked. Offline restores and standbys have a fence of their own.

**A mixed cluster.** No format changes.

**Test.** `AuditBehindGateTest`.

**Cost.** None for requests.
