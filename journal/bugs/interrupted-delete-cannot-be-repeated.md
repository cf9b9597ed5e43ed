# An interrupted `backup delete` could not be repeated

**Found by** the third tester of operations.

**How it showed.** After Ctrl-C in the deletion of a chain, the same command failed with "there is no complete backup ID". The
rest was listed, but an incremental was told that "the collection has no complete backup".

**Cause.** The command wanted a manifest for every id. And the dead deleter's intents hid the rest from new incrementals, which
is [by design](../safe-deletion.md), but the refusal did not say so.

**Fix.** If all that is left of the named backups has an intent or a tombstone, the command passes over the ids that are gone, and
finishes the rest. It reports only what it deleted, so a mistyped id is not called deleted. The incremental's refusal names the
deletion. It still needs a full: an intent cannot be withdrawn, since its deleter may only be paused.

**Tests.** In `DeletionRaceTest`: `aDeletionThatIsCutShortAtAnyCallCanBeRepeated`, `anIncrementalNamesTheDeletionThatTookItsParent`
and `anUnknownIdIsRefusedUnlessTheDeletionIsARepeat`.
