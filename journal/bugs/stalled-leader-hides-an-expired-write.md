# After `UNKNOWN`, a write landed after the read that should settle it, on a stalled leader

**Found by** the second tester of the record, before 0.6.0 was released. The fix for bad blocks had brought it in.

**How it showed.** A conditional write met a bad block on the leaseholder. A put of another key, with a timeout of 150 ms, gave
`UNKNOWN`. A read then showed the old value, and a later one the new.

**Cause.** A leader holds reads back while a write that has expired is logged and not yet applied. At a stall it forgot those
writes, but kept its lease until the next handover.

**Fix.** A leader that stalls serves nothing until it has applied all that it had logged by then. That also covers a stall that
ends within the same term, as when the disk was only away.

**Tests.** `LatentDamageTest.aReadShowsTheOutcomeOfAWriteThatHasExpiredBehindAStall`.

**Cost.** Reads of that range wait for the handover, as writes did, which is up to half a second. Without a fit heir they wait too.
