# Finalizing closed a live cluster for a claim that it had ignored

**Found by** the tester of upgrades, in 0.8.0.

**How it showed.** A drill was declared the successor while the upgrade from 0.7.1 was not final. Nothing said so, and the live cluster closed as it was finalized.

**Cause.** It did not look for claims until it could close.

**Fix.** It looks from the start. A claim is shown in `status`, and keeps the upgrade from being finalized until it is withdrawn or `reopen` dismisses it.

**Tests.** `ClaimBeforeFinalizingTest`.

**Cost.** Finalizing from 0.7.1 waits up to 3 s for a look.
