# Damage in the log cost the whole node at once

**Found by** reading, in 0.5.0. It is what remained of [two bad blocks](two-bad-blocks-stop-the-whole-cluster.md).

**How it showed.** Two of three nodes restarted with a flipped bit in their logs, in entries of different ranges that were flushed
long ago. Both set all their data aside, and every range stopped. Putting a folder back did not help, since each start met the
damage again.

**Cause.** All ranges share one log, and a damaged record cannot be trusted to say whose entry or vote it held. A node that skipped
it could vote twice in a term, or deny an entry that it had acknowledged, in any range.

**Fix.** After a flush, the log gets a checkpoint: every range's vote, commit and flushed index, the witnesses, the node's note, and
the location of the first entry that is not flushed. Recovery that meets unreadable bytes forgets all before them, and goes on. It
succeeds only if a later checkpoint needs nothing before that place. No vote or unflushed entry is lost, so the node votes as
before. Its disk is suspect, so it is rebuilt in its turn, once the cluster can spare it.

**Rejected.**

- Dropping flushed entries at once. A follower that restarts would need a copy of every range that was written meanwhile.
- Finding the flipped bit from the checksum. Disks lose sectors, and in a batch of 1 MiB one such loss in 500 would pass for a bit.
- Treating the node as an old disk. Two such nodes are no majority.

**Second fix.** The part that no checkpoint covers is the last minute or two. Each second and each MiB, the log now records the XOR of its
4 KiB sectors. A start that cannot get past damage works out how one sector has changed, and tries that on each sector of the unreadable batches until their checksums
agree. It writes that sector again, so no entry or vote is missing, and the node is rebuilt in its turn. A sum can lie in the last sector that it covers, so
the next sum covers that sector again. Sums are masked: the first, bare ones held copies of headers, which recovery took for batches.
Confining the loss to the ranges in the bad batch lost: each would need a way to vote without its log.
In a mixed cluster no sums are written, since 0.7.0 takes one for damage. They cost 4 KiB a second, 0.4% of a busy log, and an XOR of each byte, which was not timed.

**Third fix.** [A copy of the log's last 2 MiB](../one-trip-for-a-batch.md) mends the second that no sum covers yet.

**What remains.** These still cost the node at once:

- Damage behind the first entry that the last checkpoint needs, if the copy lacks it, and it is in the log's last second, takes two sectors of one sum, or lies in a batch of over 8 MiB.
  The copy lacks batches of over 128 KiB, and all from before the last start.
  The bytes may have held any range's newest entry, which only the other damaged node shares. No vote of such a node is safe.
- A missing file, a file's header, a file with no readable batch, and a read that the disk refuses.
- Any damage until every node runs 0.6.0, since earlier releases take a checkpoint for damage.

**Tests.** `DamagedLogsTest`, whose test of damage to both copies is a known issue; the tests of checkpoints and of wiped sectors in `WalTest`; and the
`checkpoints` scenario, which goes on through crashes with damaged files. It passed 20,000 seeds. Of seven planted bugs it caught five,
and `WalTest` the other two. On real processes, two nodes with a wiped sector each served every key, and were rebuilt in turn.

**Cost.** A new kind of record, of 52 bytes for each replica, at most every 10 s. A start also reads the unused end of each segment.
After damage, the node's followers that lag behind the checkpoint need copies.
