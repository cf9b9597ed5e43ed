# One unreadable file stops the load of an online restore

**Found by** the tester of online restores.

**How it shows.** The bucket answers 500 for one of fifty files. On one node the job stayed at 0%, and on three at 83%. Keys of sound files still load on demand, and `status` names the file.

**Likely cause.** A failure that may pass makes `LoadWorker` give up the node's whole assignment. The bad extent comes first again, and stops the others before they checkpoint. `SoundFeed` tries no other chain for such a failure.

**Open.** Set aside only that extent, as `DamagedSpans` does, and try another chain once a file has failed a few times while others are read.

**Test.** `OnlineDamageTest.aFileThatTheStoreCannotReadKeepsOnlyItsOwnKeysClosed`, which is expected to fail.
