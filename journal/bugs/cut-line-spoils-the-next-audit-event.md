# A line that was cut short spoiled the next event of the audit log

**Found by** the tester of named users, who cut a stopped node's last line short, as a power cut or a full disk would.

**Cause.** After the restart, the next event was appended to that line. Neither could then be parsed.

**Fix.** Before its first write, the log ends a line that has no end.

**Test.** `AuditFileTest.aLineThatWasCutShortSpoilsNoLaterOne`.
