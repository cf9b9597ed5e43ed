# An import loads some rows twice

**Open.** **Found by** a tester of imports and restores, on real processes of 0.7.0.

**How it showed.** With three nodes restarted in turn, 60,000 rows gave 60,021 to 60,595 versions. With the command run twice at
once, they gave up to 97,366. A scan was exact.

**Cause,** from reading the code. Loading is not idempotent. `Sender` sends rows again whose commit or report got no answer, and
`BackupFeed.next` loads a parcel again whose outcome is unknown. `ImportTally` only avoids counting them twice. Restores use the
same `BackupFeed`. No fix has been made.

**Test.** `ImportTest.aRowThatIsSentTwiceComesOnceInAFeed` is expected to fail.
