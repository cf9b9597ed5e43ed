# A time that only the metadata group had logged came again

**Found by** a tester of the fixes to room, on real processes. Two readers of the code had suspected it.

**How it showed.** The metadata group was on nodes 1, 2 and 3, and the keys on 3, 4 and 5. Just after a change of a setting, `SF.NOW` showed a payment's deadline as passed.
All lost power. Nodes 4 and 5 started with slow clocks and `--lost-node 3`, and made the payment up to 2.9 s below that time. It took a low `replication.check-rate`.

**Cause.** A node gives a time only [within a second of a committed entry](../time-after-an-outage.md), and it counted the metadata group's entries.
A new timeline hears a majority of every range of keys, but need not hear that group.

**Fix.** Those entries no longer count.

**Wrong guesses.** Without `--lost-node` nothing shows. After a reboot the range waits for all its voters, and the one that gave the time has the entry.

**A mixed cluster.** No entry or message changes. A leaseholder of 0.7.0 answers as before.

**Test.** `TimeAfterOutageTest.alsoIfTheClusterStartsWithoutTheMetadataGroup`.

**Cost.** An idle voter of the metadata group seals a range as often as any other node.
