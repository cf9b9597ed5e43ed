# A second repair brings back lost writes

**Found by** a tester of the operator's tools, on real processes of 0d136f31.

**How it showed.** A repair on 0.7.0 lost writes that a backup held, and a schedule followed that backup. The operator upgraded and took a full.
A second repair rebuilt a span from the backups: 50 live keys were gone and 50 absent ones were back, before its `exact_through`.

**Cause and fix.** Those of [the repair that stuck to a damaged backup](repair-sticks-to-a-damaged-backup.md): it reached back through the older, wrong chain.

**Test.** `BackupsInRepairTest.aRepairTakesNoHistoryThroughLostWrites`.

**Cost.** As there: a span that comes from the backups alone, and from an older full, is read twice more, and its history can be shorter than the plan said. Not measured.
