# A second CSV header behind a byte order mark swapped the columns

**Found by** a tester of the fixes to imports, on real processes.

**How it showed.** Two files with byte order marks and quoted headings, in different orders, were joined. The import exited with 0. It stored the
second header as a row, and the rows below it with key and value swapped.

**Cause.** A quote that follows a mark or a space is text, so the field was not taken for a heading.

**Fix.** The test for a second header ignores such quotes.

**A mixed cluster.** The command decides.

**Test.** `ImportFileTest.theFirstBadLineIsNamed`.

**Cost.** None.
