# `node remove` stopped healthy nodes for good

**Found by** a tester of membership, on real processes.

**How it showed.** After a plain drain and removal under `SF.NOW`, up to four of five other nodes exited with 3, and again at every start. Their message advised an empty directory.

**Cause.** A removed node refused its callers while it closed, in the words that tell a caller of its own removal. Each caller saved that, and then told its own callers the same.

**Fix.** `Bans.Verdict` says which of the two was removed, and a relay no longer passes those words on. A refused node believes nothing. It asks that peer about itself by id, on a
connection without an id, with a call that 0.7.0 answers too. Only that answer, or the metadata leader's news, is saved. A mark that 0.7.0 saved has no flag of proof, so `Removal` asks
the other members before the replicas open. One confirmation ends the node, and denials from all active members clear the mark. Marked nodes answer each other.

| Option | Why it lost |
|---|---|
| Put the id into the refusal | A truly removed 0.7.0 node needs the old words, and a 0.7.0 peer can send no others |
| Clear the mark on a majority's word | The nodes that a repair shut out can be a majority, and know nothing against each other |
| Wait for draining members too | The node that was really removed is gone, and the others may have stopped before they heard of it. It is asked, but not awaited |

**In a mixed cluster** a removed 0.7.0 node can still stop other 0.7.0 nodes, but no upgraded one.

**Tests.** `RemovalTest`. With the old belief planted again, the tests of a closing node and of marked directories fail. Simulated nodes now go on answering while they close.

**Cost.** One more round trip before a removed node exits. A truly removed directory of 0.7.0 waits for one member's answer, once. A wrongly marked node that was draining takes itself for active until its row next changes; the leader still drains it.
