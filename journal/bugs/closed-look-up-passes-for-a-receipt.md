# A closed cluster's look-up passed for a receipt

**Found by** seed 192 of the `switchover` scenario. A client was told that its write had not been applied, and it had been. No release had the bug.

**Cause.** A client takes "this cluster is closed" as the outcome of all its attempts, because the applier gives it only after it has looked for
a receipt. But two paths read a write's keys before they log it: watches, and the screen of an outage's probation. The fence refused those reads with
the same words, and they went straight back to the client. One that follows would have made the write again in the successor.

**Fix.** A write with watches is logged all the same, bound to fail, and so meets its receipt. On probation the refusal becomes "paused", which settles nothing.

**Test.** `SwitchoverTest.aRetryAtTheClosedSourceLearnsThatItsWriteWasApplied`, for watches. The probation has only the scenario.
