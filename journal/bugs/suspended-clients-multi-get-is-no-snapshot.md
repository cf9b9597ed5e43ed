# A suspended client's multi-get was no snapshot

**Found by** reading, and reproduced by the tester of suspicions about the core, in 0.5.0.

**How it showed.** A client was suspended between the two rounds of a multi-get while a key was set, deleted and collected.
Both rounds saw no version of it, and the answer was a state that had never existed.

**Cause.** Two rounds that agree are trusted only within a second, and the client's own clock stops in a suspension.

**Fix.** The second is measured in cluster time, which each answer carries. The slow path now asks only the keys' own ranges
for the time, where it asked every range between them.

**Test.** Since 0.7.0 no multi-get trusts two rounds that agree, and the test has gone with that code. See [one order](../one-order.md).

**An option that lost.** Taking the slow path whenever a key has no version needs no clock, but logs an entry in every range
for each such multi-get.

**Cost.** A client's first multi-get across nodes, and the first after eight idle minutes, takes the slow path.
