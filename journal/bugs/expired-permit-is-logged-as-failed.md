# The audit log said `failed` of a command that may have run

**Found by** a tester who read the code. It was not seen on real processes.

**Cause.** A node passes an attempt on again when the metadata leader changes. The new leader refuses the old one's permit, though the old one may have begun the work.
The sender treats that as a doubt, but the audit log called it `failed`.

**Fix.** It is logged as `unknown`. The sender's next attempt has lines of its own.

**A mixed cluster** uses no permits. **Cost.** A late copy that did nothing is `unknown` too.

**Test.** `PassTest.aCommandThatMayHaveTakenEffectIsNotLoggedAsFailed`, which supplies the refusal and stages no change of leader.
