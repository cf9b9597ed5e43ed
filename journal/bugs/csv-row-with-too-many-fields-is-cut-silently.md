# A CSV row with a field too many was cut

**Found by** a tester of imports, on real processes.

**How it showed.** `1,200.50` without quotes, before an empty last column, was stored as `1`.

**Cause.** A surplus field passed if it was blank.

**Fix.** A row must have as many fields as the header. Allowing a surplus that all rows share lost: every amount in a file can have such a comma.

**Test.** `ImportFileTest.theFirstBadLineIsNamed`.

**Cost.** A file whose rows end with a separator needs one after its header too. The refusal says so.
