# One bit in the list of peers crashed a node at every start

**Found by** the tester of membership, disks and clocks, in 0.5.0.

**How it showed.** A flip in a field's name in `peers.json` gave a `NullPointerException` at each start. So did one in
`timelines.json`.

**Cause.** The files had no checksums, and JSON with an unknown field in place of a needed one was accepted.

**Fix.** They are [checked like the identity](one-bit-in-identity-file-wipes-the-other-nodes.md), and a damaged one is
fetched again.

**Tests.** `SmallFilesTest`, `EveryFileTest`.

**Cost.** None that is known.
