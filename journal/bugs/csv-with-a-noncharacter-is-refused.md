# A CSV file with U+FFFF was refused as not UTF-8

**Found by** the author of imports, before 0.7.0 was released.

**Cause.** The decoder put that character in place of bad bytes, so that the error could name their line. But it is valid UTF-8.

**Fix.** It puts half of a surrogate pair there, which UTF-8 cannot hold.

**Test.** `ImportFileTest.everyCharacterOfUnicodeIsRead`.

**Cost.** None.
