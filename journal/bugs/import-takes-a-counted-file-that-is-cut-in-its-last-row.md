# `import --rows` took a file that was cut in its last row

**Found by** the tester of clients.

**How it showed.** A CSV file ended inside its last value. The import exited with 0, and a balance of 250000 was 25.

**Cause.** Only a pipe had to end with a line end.

**Fix.** So must every CSV input with `--rows`. Without that option a file may lack it, since many editors and spreadsheets write none.

**Test.** `ImportFileTest.soIsAFileWhoseRowsAreCounted`.
