# A returning zone was shut out while another was down

**Found by** the tester of the record and the tester of membership, in 0.5.0.

**How it showed.** Of three zones, one was away for ten seconds. Then a second died, and the first came back. Four of six
nodes ran, with a majority of every range, and served nothing.

**Cause.** While a peer is absent, a node [shuts it out](../reboots.md) until one of two or more witnesses has seen the
lockout lifted. It counted witnesses by nodes, and left its own zone out, so all of them were in the zone that died next.

**Fix.** Witnesses must lie in two zones. Zone mates count only where the others do not suffice, and if even they do not,
the node shuts nobody out. It picks its helpers from different zones. Lifting and the alibi are untouched, so the nodes that
can lift a lockout are still those that must vouch for it.

**Tests.** The stories `zone-returns-while-another-is-down` and `zone-returns-to-a-node-that-has-no-zone-mate`.

**A wrong test.** Ids follow the order of joining, and not that of the zones. The first version of the new story passed
without the fix for that reason, and the old story of a zone's reboot turned out to reboot two nodes of different zones.
Stories now state a zone's members.

**Cost.** Two double faults now wait for an operator, where they healed by themselves: a zone reboots while another whole zone
is down, and, with only two zones, a node reboots while its only zone mate is down.
