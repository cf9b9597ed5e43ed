# `status` did not say why a late take-over borrowed no full

**Found by** following the manual in the simulator, with a take-over later than `history.retention`. No release had it.

**Cause.** Only a collection's refusal was noted. If the cluster itself could not borrow, it never asked, and so had no reason to show.

**Fix.** `Borrowing.obstacle` names the cluster's own reasons: history that is gone, a repair, or an upgrade that is not final. A schedule shows them only after a take-over, since nobody expects a loan elsewhere.

**Test.** `RepeatedFailoverTest`.

**Left.** The reason is in the metadata leader's memory, so the next leader does not show it.
