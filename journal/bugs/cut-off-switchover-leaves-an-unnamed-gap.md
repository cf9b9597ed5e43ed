# A switchover that was cut off left a gap that nothing named

**Found by** the tester of roles. No moment from the source's last incremental to the switchover could be restored, and neither `status` warned.

**Cause.** Only the command had the source save, the successor took the collection after 6 s, and it looked for gaps only after its own birth.

**Fix.** The source saves by itself, and the successor [waits for that](../inheritance.md#the-end-of-a-switchover), which delays its first backup by 30 s if the source is lost. `status` names the gap of a collection that does not reach the fork.

**Test.** `SwitchoverEndTest.theSourceSavesItsLastWritesByItself`, and the one after it.
