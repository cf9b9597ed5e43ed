# A doubled slash in an S3 prefix gave a complete backup that could not be found

**Found by** the tester of other projects' bugs.

**How it showed.** SeaweedFS drops the slash from keys, but not from a listing's prefix. The first backup was complete and its
URI listed nothing. The second used a whole core for ever.

**Cause.** Nothing checked that a listing shows what was written, and the loop that claims a collection relied on it.

**Fix.** After each try to change the identity, the listing must show the new generation, or the place is refused. Refusing
the URI itself would have shut out collections in stores that keep such a slash, as S3 does.

**Test.** `UnlistedWritesTest`.
