# After a repair, a source that had come back was taken for erased

**Found by** repairing the metadata group after a switchover there and back, in the simulator. No release had it.

**How it showed.** The group's survivor last saw the cluster as a standby. The repair closed the cluster again, and `status` said that its keys had been erased. So `reopen` was refused, and a restore would have been too, since every key was there. All that was left was to wipe the nodes.

**Cause.** The standby's job ended as `unknown`, and any end but success counted as the erasure of a cancel.

**Fix.** An unknown end does not. A range whose fence was lifted by an undoing shows that the job was cancelled, and it then ends as failed. The cluster still stays closed until `reopen`, since the survivor cannot know who serves now.

**Tests.** `FormerSourceInRepairTest`.
