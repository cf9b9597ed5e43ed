# `backup list` offered moments that its key could not open

**Found by** a tester who used the product as a payments team would.

**How it showed.** After somebody else's `backup change-key`, a listing with the old key ran to the newest backup, without a warning. Reading that moment was refused.

**Cause.** Listing needs no key, so it never asked the one that it was given.

**Fix.** The periods come from [the same table](../one-judge.md) as a restore's choice. With a key they leave out what it does not open, and a warning names the other key.
A restore in turn goes round a backup under another key, if older ones cover the moment. Without a key the listing is as before.

The listing also leaves out the moments inside a repair's window that a restore refuses. It learns of the windows from each cluster's newest manifest, so for encrypted backups only with the key.

**Test.** `DamageNotesTest.aKeyIsOfferedExactlyTheMomentsThatItOpens`.
