# A new claim could pass for an old one

**Found by** reading, in 0.8.0.

**How it showed.** A source served on beside a successor that was declared just after `reopen`, or in a copy that had been begun anew.

**Cause.** The claims to ignore were those of the first look after reopening, and only their number was kept.

**Fix.** `reopen` looks before it opens. The dismissed claim itself is kept, and any other in its place is new.

**Tests.** `ClaimsTest.oneThatIsMadeBetweenAReopeningAndTheNextLookCounts` and `soDoesTheFirstInACollectionThatHasLostItsClaims`.

**Cost.** `reopen` waits up to 3 s for the collections, and a look after it reads one more file.
