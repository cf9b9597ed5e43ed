# A node that loses only large packets keeps its leases

**Found by** the tester of old leads. It is open.

**How it showed.** One node of three lost its packets of over 1,500 bytes, as behind a switch port with the wrong MTU. The ranges that it
led fell from about 370 writes in 20 s to ten at most, and the other nodes' clients got `UNKNOWN` or `UNAVAILABLE`. No answer was wrong.

**Cause, by reading.** `PeerLink` opens a silent link anew, and greetings, heartbeats and votes are small. So the node stays live, and keeps or
wins back its leases. `CutLinks` sees only peers that are wholly silent, and `Leadership.tick` does not resign when nothing commits.

**No fix was tried.** A leader that resigned for lack of commits would also do so under overload or with slow disks, and its longer log could
win it the next election. `LeaseShedder` needs an heir that has the whole log, and the large entry never reaches one. A cure needs evidence
that tells this fault from slowness, such as padded probes that are lost while small ones return.

**Test.** `BadLinksTest.aRangeTakesWritesWhileItsLeaseholderLosesLargePackets` is expected to fail.
