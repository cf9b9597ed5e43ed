# A comma in a CSV heading cost values a space

**Found by** a tester of imports, on real processes.

**How it showed.** Under the heading `"Name, full"`, every value that began with a space lost it.

**Cause.** The test for a space after the separator looked inside quotes too.

**Fix.** The parser says which fields of the header begin with a space outside quotes.

**Test.** `ImportFileTest.spacesAreDroppedOnlyOnRequest`.

**Cost.** None.
