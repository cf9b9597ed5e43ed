# A restore from an idle cluster's backups lost its round, and failed

**Found by** a model that read how [empty rounds](../idle-rounds.md) are deleted, before any release had them.

**How it showed.** A restore chose the newest state of an idle continuous schedule, and was still loading a few minutes later. It failed with "there is no complete backup".

**Cause.** A reader needs no hold on a round, since it opens the chain again with whatever has replaced that. It looked only among higher levels. An empty round
is replaced by a longer one of its own level, and the next higher backup may be an hour away. Merges and repairs reopen their chains in the same way.

**Fix.** Without a wider backup, a reader takes the longest round with the same start. Version 0.7.1 does not, so empty rounds wait for `upgrade finalize`.

Having the deletion respect holds would not do, since a reader of a read-only collection has none.

**Tests.** `IdleScheduleTest.aRestoreOutlastsTheRoundThatItChose` and `noRoundReplacesOneOfItsOwnLevelUntilTheUpgradeIsFinal`.
