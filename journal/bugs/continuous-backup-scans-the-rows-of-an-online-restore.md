# Continuous backup scans the rows that an online restore loads

**Found by** the tester of sixty nodes.

**How it shows.** Beside an online restore under traffic, the lag reached 93 s. Rounds and folds scanned 184 GB to save 12 GB, and `status` blamed the destination or the throttle.

**Likely cause.** Rows that are fetched on demand go through the log, and are flushed with the clients' new writes. A round skips only the blocks whose newest timestamp is old, so one write makes it scan about 140 KB, all charged to `export.rate`.

**Open.** Keep such rows in runs of their own, as parcels are. Or charge a round only for the rows after the birth.

**Test.** None. It depends on the real store's blocks.
