# A restarted node waited for voters that had been replaced

**Found by** the tester of the record, in 0.5.0.

**How it showed.** A node was stopped while its two fellow voters were drained and removed. Started again, its replicas took
nothing, and one more kill stopped the ranges.

**Cause.** A restarted replica waits for a majority's word that its disk is current. It counted the voters in its own log.
Only the path for reboots used the newer descriptor that the leader sends.

**Fix.** Both paths count the newest voters known. The node also keeps up heartbeats to them while the replica waits, since
its own log gives it no reason to.

**Test.** The story `restart-needs-no-word-from-voters-that-were-replaced`.

**Cost.** None.
