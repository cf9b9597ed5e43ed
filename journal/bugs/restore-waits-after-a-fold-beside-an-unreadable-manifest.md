# A restore waited for ever after a fold, beside an old unreadable manifest

**Found by** the second tester of backups.

**How it showed.** The store refused to read an old manifest. A restore from rounds began, and stopped once they were folded.

**Cause.** The search for a round's replacement still read every manifest, and failed with that one.

**Fix.** It does without old ones that cannot be read, and waits for them only if it finds no replacement.

**Tests.** `UnreadableManifestTest.aRestoreGoesOnBesideItAfterAFold` and `aRestoreWaitsIfItMayHaveReplacedARound`.
