# A backup waited while one replica was down and another had a bad block

**Found by** the case of [a damaged node beside a dead one](damaged-node-rebuilt-beside-a-dead-one.md), whose backup no longer
ended. It came with [the confirmation of pages](backup-from-a-replica-that-differs-is-complete.md).

**How it showed.** The job stayed unfinished until the node came back, just when one disk held the last readable copy.

**Cause.** A damaged replica's refusal looked like any other silence, and the page was asked for again for ever.

**Fix.** A replica that cannot read the page, or has stopped applying its log because of damage, says so. If no other voter
confirms or contradicts the page, it is taken, and the node logs a warning.

**Tests.** `LatentDamageTest.aBackupEndsWhileOneReplica*`.

**Cost.** Such a page is not confirmed. To be wrong it needs three faults in one range: a replica that differs, one that is
damaged and one that is silent. Beside a stalled replica each few pages wait three seconds.
