# A standby whose manifests took over 30 s to read never got past them

**Found by** the tester of old leads, with a store that took 11 s for each. It had been suspected in 0.5.0.

**How it showed.** After its node restarted, the standby stayed where it was, and `job promote` waited.

**Cause.** At its timeout the standby closed the collection, and with it the manifests that it had read.

**Fix.** A reading times out only after 30 s in which it has read nothing. It then leaves the collection open, so the next one finds what it has read.

**A fix that fell short.** The first only left the collection open. But a standby reads all manifests afresh to choose a newer full, and before it takes a first key.
The third tester of the fixes to backups saw a promotion still wait after 173 s.

**Tests.** `StandbyTest.aReadingThatTakesTooLongKeepsTheManifestsThatItHasRead` and `itIsPromotedToANewerFullHoweverLongAllManifestsTakeToRead`, and
`StandbyKeyTest.itTakesUpAFirstKeyHoweverLongAllManifestsTakeToRead`.

**Left.** It still reads all manifests more than once. In that tester's case it had chosen its round after 170 s, but was not yet promoted, and the run ended there.
Two runs of the fifth tester of the fixes to backups ended likewise, and `status` once showed a raw `RejectedExecutionException`, which was not traced.
A run with a longer limit was promoted after 143 s, with the right data.

**Since 0.7.0** it chooses by [the log](../collection-log.md), and reads only the manifests since the full before its own time.

**Cost.** `status` does not warn of a reading that is slow but goes on. The standby's lag shows it.
