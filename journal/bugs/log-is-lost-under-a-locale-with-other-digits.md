# The log was lost under a locale with other digits

**Found by** the tester of what the code assumes of the outside, in 0.5.0.

**How it showed.** With `LANG=ar_SA.UTF-8`, all nodes were killed and restarted. They served again with no warning, and 300
of 300 acknowledged keys were gone.

**Cause.** Log files were named with the default locale's digits, and looked for with 0 to 9. The keys of jobs' and
schedules' rows, and the name of the note in `/dev/shm`, were formatted in the same way.

**Fix.** Those three use the root locale, and the command sets it as the default. Recovery renames files in other digits.
Each start of an earlier release began a new log over the first files of the old one, so only the files that continue the log
are taken, and the rest become `*.abandoned`. The log's folder is listed as UTF-8 under any locale. A row is read in either
spelling, and changing it deletes the old one.

**Tests.** `WalTest`, `RowsTest`.

**Cost.** Under such a locale, the first start of this release finds no note in `/dev/shm`, and counts as a reboot.
