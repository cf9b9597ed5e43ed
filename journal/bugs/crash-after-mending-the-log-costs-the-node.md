# A crash just after the log was mended cost the node its data

**Found by** following a lead, by reading. `NotedLogDamageTest` shows it on real files.

**How it showed.** A running node met a bad sector in its log, noted that, and exited. Its restart [mended the sector](damaged-logs-cost-whole-nodes.md), and ended before it had
read the log again. The next start took the whole log for unusable, which sets all data aside.

**Cause.** That start found the note, but no damage to explain it.

**Fix.** Before it writes a sector, a start makes the empty file `mended` in the log's folder. Any start that finds it acts as if it had mended the sector itself. The first checkpoint removes it.

Trusting every log that reads well at the noted place lost: a disk that gives wrong bytes only now and then would keep its node.

**In a mixed cluster** nothing is mended.

**Test.** `NotedLogDamageTest.aStartThatEndsJustAfterItHasMendedTheLogCostsNoData`.

**Cost.** One more sync for each mended sector.
