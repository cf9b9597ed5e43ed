# Many imports stopped all incrementals

**Found by** a tester of the operator's tools, on real processes of e2070ea0.

**How it showed.** 52 imports with keys of 8,000 bytes completed between two incrementals. The next one exported everything and then stayed `running`, with
"the manifest is too large to read back". Its schedule skipped every later incremental, so only the instants of fulls could be restored.

**Cause.** A manifest names every restore and import of its period, with their bounds, and may have 1 MiB. Nothing narrowed the period. The refusal was no
`BackupRejected`, so the job tried to publish for ever.

**Fix.** A schedule's backup ends just before the job whose note would take the notes past 256 KiB (`ReadTimes.earlyEnd`), and the next incremental is due at once.
A manifest that is too large all the same fails its job. That also ends a job that was stuck before the upgrade, so its schedule goes on.

A backup by hand is never cut short, since its operator counts on the time that was asked for. It fails, and says to use `--as-of` or a schedule.

**Not chosen.** A larger limit, or notes in a section of their own, would be a format that 0.7.0 cannot read. The log repeats the notes too, and has a limit of its own.

**A mixed cluster.** No format changes. The shorter plan is like one with `--as-of`, and any node can finish it. A metadata leader of 0.7.0 still has the bug.

**Test.** `ManyLoadsTest`, with restores into long prefixes.

**Cost.** One more incremental for every 11 imports with such keys, or about 700 with keys of 40 bytes. A backup by hand exports its data before it fails. Rounds of continuous backup
are not cut short: one that is too large fails until an incremental has passed it. Not measured.
