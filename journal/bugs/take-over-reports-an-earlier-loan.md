# A take-over reports the borrowed full of an earlier one

**Trigger.** A cluster takes a collection over with a borrowed full, and fails over again before it has a full of its own. It rejoins, is promoted, and this time cannot borrow, as when `history.retention` has passed.

**Effect.** `schedule resume --take-over` and `status` said `Borrowed full`, which the runbook takes as proof that new writes are saved within seconds. None was, until a real full ended.
Meanwhile the other cluster's rejoin was refused with the words that it had the later writes.

**Cause.** The schedule showed the cluster's newest borrowed full, whichever birth that stood for.

**Fix.** It shows only one of the present birth. The refusal says that it goes by the other cluster's backups, and to wait for the next.

**Found by** a seed of `rejoin`, in a trial in which nodes also revoked their promises falsely.

**Test.** `RepeatedFailoverTest`.
