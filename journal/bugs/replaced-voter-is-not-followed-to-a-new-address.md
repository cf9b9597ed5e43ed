# A voter that was taken for replaced was not followed to a new address

**Found by** a tester of membership, on real processes.

**How it showed.** A machine started for a moment without its volume, a second node died, and the volume came back elsewhere. Two of three voters ran, and nothing was served.

**Cause.** `MovedPeers` followed a replaced member only at its recorded address. Only a leader could take it back, and there was none without it.

**Fix.** It is followed like any member: wherever its disk's token answers, unless that also answers at the recorded address.

**Test.** `RemovalTest.aVoterThatWasTakenForReplacedIsFollowedToANewAddress`.

**Cost.** One more probe.
