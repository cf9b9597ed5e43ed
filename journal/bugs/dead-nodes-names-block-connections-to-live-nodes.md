# Dead nodes' names blocked connections between live ones

**Found by** the tester of what the code assumes of the outside, in 0.5.0.

**How it showed.** Lookups of a dead zone's names got no answer. Writes at the live nodes stalled for 20 s and failed.

**Cause.** Every dial queued for one of four threads, and each retry added a lookup of a dead name.

**Fix.** Each address has at most one lookup under way, on a thread of its own. Numeric addresses need none.

**Tests.** `ResolverTest`.

**Cost.** A short-lived thread for each dial by name.
