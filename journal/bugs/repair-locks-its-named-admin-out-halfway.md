# A repair locked its named admin out halfway

**Found by** a tester of the fixes to `range repair`, on real processes. No release had it.

**How it showed.** A named admin repaired five nodes that had lost two metadata voters. The command banned those, suspended every user, and failed
with the advice to repeat it. The repeat was refused. The lost range stayed unavailable until the admin role's certificate was used.

**Cause.** Rebuilding the group suspends the caller too. The plan said so, but the command went on at once.

**Fix.** The command says whether it has a user's certificate, and such a repair is refused before the ban. The node takes its word, since the
refusal only protects the caller. Sparing the caller was rejected: its own rights may be the ones that were withdrawn.

**In a mixed cluster** the command of 0.7.0 does not say so, and still stops halfway.

**Test.** `RefusedRefoundingTest.aNamedAdminIsRefusedWhileTheLostNodesCanStillReturn`.

**Cost.** Such a user's `--dry-run` is refused too.
