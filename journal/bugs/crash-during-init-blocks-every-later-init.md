# A crash during `init` blocked every later `init`

**Found by** the tester who checked a record of requests against the promises.

**How it showed.** The forming node died between writing its peers and its identity. From then on it said that it was waiting
to rejoin its cluster.

**Cause.** Any list of peers counted as a sign of former membership.

**Fix.** A list that begins with the node's own token is from its own unfinished `init`, and is ignored.

**Tests.** `FormationTest`.

**Cost.** None that is known.
