# A line break in a CSV heading shifted the columns

**Found by** a tester of imports, on real processes.

**How it showed.** A valid file with a wrapped heading stored names as keys and keys as values, and the command exited with 0.

**Cause.** The header was sought among physical lines, with open quotes allowed. The rows had another grammar.

**Fix.** Both use `CsvFormat.dialect`, and the search goes from row to row. A line that is no row, such as a title with one quote, is still passed over.

**Test.** `ImportFileTest.filesAsPeopleSaveThemGiveTheSameRows`.

**Cost.** None.
