# An import loads some rows twice

**Found by** a tester of imports and restores, on real processes of 0.7.0.

**How it showed.** With three nodes restarted in turn, 60,000 rows gave 60,021 to 60,595 versions. With the command run twice at
once, they gave up to 97,366. A scan was exact.

**Cause,** from reading the code. Loading is not idempotent. `Sender` sends rows again whose commit or report got no answer, and
`BackupFeed.next` loads a parcel again whose outcome is unknown. `ImportTally` only avoids counting them twice. Restores use the
same `BackupFeed`.

A tester of the clients later showed the same with `restore --replace`.

**Fix.** A range's leader looks before it logs. `Loads` leaves out each row that the key already holds. `Parcels` refuses a parcel
whose span has any version above the fence, and its sender goes through the log. A load keeps overlapping ones out from the look until
it is applied, and is logged only by the leader that looked.

**Not chosen.** A mark in the entry would have each replica look. But GC drops deletes and expired rows at each replica's own pace, so they could differ.

**In a mixed cluster** entries mean what they did. A leader of 0.7.0 can still load a row twice.

**Test.** `ImportTest.aRowThatIsSentTwiceComesOnceInAFeed`.

**Cost,** not measured. The leader makes one seek for each parcel, and one lookup for each row that goes through the log. That includes a standby's rounds.
