# Pruning trusted a proof that can miss an error

**Found by** reading, and shown by tests that plant the error. No real merge or export is known to make one.

**How it showed.** A merged full lacked a version whose key was then overwritten. The audit's pass proved the full, and `--keep` deleted its inputs,
which were the only right copy of the moments between.

**Cause.** A pass sees only the versions that are still live. `backup delete` compared a merged full with its inputs, but not a proved one, and only
with the full just before it, which may have the same error. Pruning never compared.

**Fix.** Reading a merged full back now includes the comparison, span by span, for every deletion. It starts from the last exported full, or else from the
oldest merged one, and from a later one only where that chain is damaged. So a deletion changes no kept moment.

**A mixed cluster.** An answer says whether it compared. If a node or worker of 0.7.0 gets such a task, pruning waits, and `status` names it.
A metadata leader of 0.7.0 prunes as before.

**Tests.** `MergingScheduleTest.theInputsOfAMergeThatLostAVersionStayThoughItIsProved`, `MergeTest.aProvedMergeReplacesNothingIfItOrAnEarlierOneLostAVersion`
and the two after it.

**Cost.** Pruning also reads the older full and the incrementals since, so over twice the bytes, and hashes both sides. Such a task reserves 16 MiB on a node, not 3.

**What that left.** If an *incremental* lacked such a version, the merge equalled its inputs and was still proved. Only the cluster has that version, and only until it collects it.

**An attempt that failed.** We built a pass that samples at the merged full's own moment, with the cluster holding that history, and ran it in the simulator.

| Case | Result |
|---|---|
| The missing version was live at the full's moment, as in that test | Caught |
| It had been overwritten before that moment | Still proved, and its own moment restored wrongly. On a key that changes often, that is nearly every version |
| A restore ran at the full's moment | Its keys can never be compared at that moment, so the pass did not end, and `aRestoreBesideTheProofRaisesNoAlarm` failed |

The last could be mended, but not the second: no hash of a state shows a version that is no longer in it. The hold would also last for a pass, which is a month at 40 TB. So it was taken out.
A whole fix must compare every version of each incremental with the cluster, before that history goes. An export's second reading does so up to the writing of the file, and the test plants its error after that.
These options were not built:

| Option | Why it lost |
|---|---|
| A fingerprint of the cluster at each merged full's moment | The nodes would read every key for every full, which merging promises to spare them. `--fingerprint` with `backup verify` does this |
| Pruning on the comparison alone, which would come sooner | An incremental's error in a live key would then cost the last right state, before any pass could find it |

**Second fix.** An export's second reading already compares every version, as a CRC-32C of each page. That number was thrown away. Now the pages' CRCs are joined into one for each piece.
The exporter stores no file whose blocks do not add up to it, and the catalog keeps it. Whoever reads a whole piece compares it again: `backup verify`, a read-back, and a merge, which reads the
whole of each piece that its slices cut. A merge of such an incremental therefore fails at once, and the schedule exports a full.

| Option | Verdict |
|---|---|
| Have the second replica return a sum of its versions' hashes | A hash of every version on two nodes and in each read-back, and a new message that must wait for the upgrade |
| **Join the CRCs that it confirms already** | Chosen. Blocks hold versions in the encoding of pages, so a reader needs no decoding. Nothing new is sent, and 0.7.1 skips the catalog's new field |
| Compare in the audit's pass | It comes up to a month later, and does not read the overwritten versions |

**Cost of that.** One more CRC-32C over exported and restored bytes, and five bytes for each piece. A merge reads a piece twice if it lies across a slice's end. Nothing was timed.

**Not covered.** Backups of earlier releases, and an error that two replicas make alike. A piece from which expired versions were left out has the writer's own checksum.

**Tests.** `ConfirmedChecksumTest`, `WrongVersionsTest`, and `MergingScheduleTest.noFullIsMergedFromAnIncrementalThatLacksAVersionThoughItsKeyHasBeenOverwrittenSince`.
That one used to plant its error by writing a whole new backup. It now keeps the confirmed checksum, as a faulty writer would.
