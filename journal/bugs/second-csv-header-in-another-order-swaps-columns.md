# A second CSV header in another order swapped keys and values

**Found by** a tester of imports, on real processes.

**How it showed.** Of two joined files, the second had its rows read from the wrong columns.

**Cause.** A repeated header was sought only in the first one's columns.

**Fix.** A row is refused if it has `key` and `value` anywhere, and its key or value is a heading. Without that second test, valid rows with those two words in other columns would be refused.

**Test.** `ImportFileTest.theFirstBadLineIsNamed`.

**Cost.** Two short comparisons for each field.
