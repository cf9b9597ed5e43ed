# A first encrypted full could be wrong beside nodes of 0.4.0

**Found by** a tester of 0.5.0, in a cluster of both releases. The script and its output are lost, and it was not reproduced.

**Cause.** Not known for certain. The history shows two ways. A node of 0.4.0 [can miss the end of a range](../checking-every-promise.md)
as it exports, whoever coordinates. And a schedule's first encrypted full holds history that its order does not ask for, which
builds of 0.4.0 before 0e11d617 do not know: as the next coordinator, one would export the rest without it.

Today's code could be party to both, since nothing keeps 0.6.0 from running beside 0.4.0. It also gave such a full the range
starts by which a sound one is known.

**Fix.** `backup change-key` refuses a collection's first key until every node runs 0.6.0. Any full that is planned or completed
while a node may run 0.4.0 gets no range starts, and so [counts as one of that version](schedule-builds-on-a-full-that-may-lack-keys.md).

**Tests.** `BackupsInAnUpgradeTest`.

**Cost.** Encryption cannot start during an upgrade. One from 0.4.0 may be followed by one more full.

**Left.** A metadata leader of an earlier release [still accepts the key](earlier-leader-accepts-a-first-key.md), and does not mark its fulls. Nor is one marked that such
a leader planned and that ends after the upgrade.
