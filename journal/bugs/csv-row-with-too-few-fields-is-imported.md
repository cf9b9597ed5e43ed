# A CSV row with too few fields was imported

**Found by** a tester of imports, on real processes.

**How it showed.** A file that ended inside `1200.50` stored `12`. A row without a middle field stored its currency as its value.

**Cause.** Only the two needed columns had to be there.

**Fix.** A row must have as many fields as the header.

**Test.** `ImportFileTest.theFirstBadLineIsNamed`.

**Cost.** Files that leave out empty last fields are refused, since they cannot be told from those two.
