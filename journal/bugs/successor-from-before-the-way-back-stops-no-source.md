# A successor that was restored to before the last way back got no clients, and stopped no source

**Found by** the tester of the fixes for [late claims](late-claim-closes-the-source.md) and [former successors](client-goes-back-to-a-former-successor.md), which caused it. No release had it.

**Cause.** Both judged a declaration by its fork alone. A fresh restore of an old moment looked like a stale declaration.

**Fix.** A claim, and the answer to a client, also carry the successor's birth. A cluster that the source came back from was born before that return, whatever the clocks show.
One that was restored afterwards was born later, unless its clocks are slow by as much. Then it still counts as stale.

**Test.** `ClaimsTest.aLaterRestoreOfATimeBeforeTheWayBackDoes`. The client's half was checked with the tester's script only.
