# Plain text in JSON lines was imported as other bytes

**Found by** a tester of imports, on real processes.

**How it showed.** The balances `101`, `102` and `103` all became the same two bytes.

**Cause.** Java's decoder needs no padding, and drops spare bits.

**Fix.** The last group must be what an encoder writes. Checking only the spare bits lost, since `100` has none set. A word that is exact base64, such as `paid`, cannot be told from it.

**Test.** `ImportFileTest.theFirstBadLineIsNamed`.

**Cost.** Base64 without padding is refused. Two samples in that test class lacked it, and now have it.
