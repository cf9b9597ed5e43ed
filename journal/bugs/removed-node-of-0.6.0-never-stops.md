# A removed node of 0.6.0 never stopped

**Found by** a tester of upgrades, on real processes.

**How it showed.** A node that was down was removed, so that an upgrade could end. Started again on 0.6.0, it ran on with `/readyz` at 200, and failed its clients' requests.

**Cause.** That release learns of its removal only from the answer to a report. Upgraded nodes refused all its calls.

**Fix.** The two calls that make a report pass the ban if the caller runs 0.6.0. Its peer frames and other calls are still refused. A removed node of 0.7.0 stops at the refusal itself.

**Tests.** `ServerConnectionTest`, and the tester's script against a real 0.6.0, which now exits after 5 s. `RemovalTest` has a node that was removed while it was down.

**Cost.** None seen.
