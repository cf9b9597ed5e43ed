# An import dropped the rows above a late header

**Found by** a review of the wrong answers of 0.7.1, on real processes.

**How it showed.** A CSV file had been sorted with its header, so three rows stood above that. The import exited with 0, with 1,000 of 1,003 rows and a note.

**Cause.** Up to 20 lines above the header counted as a title, whatever they held.

**Fix.** A line there is refused if it has a key and a field for the value, or is JSON. The first idea was to refuse lines with exactly as many fields as the header.
That would still drop a row with a stray separator or quote, which is refused below the header.

**Test.** `ImportFileTest.theFirstBadLineIsNamed`, and `aTitleThatCouldBeARowIsLeftOutOnlyOnRequest`.

**Cost.** A spreadsheet pads its title with separators, and `Accounts,` is also a row with an empty value. The first fix refused all such titles, which a run over files as people save
them showed. A title now passes if a padded empty row sets it off from the header, where no sort puts one. Otherwise it needs `--header-line`, which the refusal names.
