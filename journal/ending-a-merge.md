# Ending a merge without deleting

A merge of backups is alive while its hold is. That hold stops pruning, and tells `backup merge` to go on at the old moment. So a merge
that is complete, or has failed for good, must end it, also with a key that may not delete.

It overwrites the hold with one that has expired. Renewing a hold needs the same right, and every release understands the result.

| Other option | Why not |
|---|---|
| A file beside the plan that records the end | A new format, and 0.7.0 would go on honouring the hold |
| Delete a failed merge | It throws away hours of slices over one file that a copy could replace |
