# After one refused increment, no node started again

**Found by** the testers of records, clients and stress, in 0.5.0. The cause was in 0.4.0 too.

**How it showed.** After an increment of text, or a write that returned over 16 KiB, every holder of the range died at its
next start with "malformed message". A node that was offered a copy of the range died too.

**Cause.** A failure on the wire may end in one more byte, a more exact code. Receipts used that reader in the middle of a
journal page or a saved state, where it took the next record's first byte. The stored bytes were sound.

**Fix.** `Codec.readNestedResponse` has no tail, and only whole frames read one. The journal refuses a record of unknown kind.
The two other optional tails, of a peer's frame and of a tombstone, end a whole frame or row. Until every node runs 0.6.0,
an offer holds no failure: it says only that such a write was applied, so a receiver of 0.5.0 reads it rightly and can
restart.

**Tests.** `JournalTest`, `RecordsTest`, `CodecTest`, `ReceiptsTest`, and `SavedClusterTest` with directories that 0.5.0
cannot open. Simulated clients now make writes that fail, and each seed ends by restarting every node.

**A wrong guess.** The first test passed without the fix. Its writes read keys that were not in memory, so they were parked
and never applied. The older test in `JournalTest` had been applying nothing for the same reason. Both now check that.

**Cost.** During a rolling upgrade, the retry of a failed write gets `UNKNOWN` from a replica that was copied after it.

**Since 0.7.0** the log and receipts have [codecs of their own](../log-formats.md), so the wire cannot change them.
