# A second repair forgot the first one's window

**Found by** reading, and then reproduced on simulated nodes.

**How it showed.** A span was repaired twice, the second time with no survivor. A change feed that had delivered a write which the first repair lost, and was away through both, went on with no error.

**Cause.** [A feed learns of a window](feed-goes-on-over-lost-writes.md) from the range's own state, and a range that was built from backups alone inherited none.

**Fix.** Every new range is given the windows of the earlier repairs of its keys, from their rows in the metadata group. A group that was itself refounded may lack
some of those rows. It notes when that was, and a range without a survivor then refuses every feed from before that time.

**Test.** `FeedInRepairTest`, with and without the loss of the metadata group.

**Cost.** After both losses, a feed that lags scans again, even if there was no earlier repair.
