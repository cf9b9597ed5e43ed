# Abandoned watches of unchanged keys refused others' transactions

**Found by** the second tester of clients, with ioredis and no fault.

| How it showed | Cause | Fix |
|---|---|---|
| After 300 connections had each closed inside a `WATCH`, no new one committed | Over 256 watches, or a key over 1 KiB, cast doubt on everything | The limit is 2,048 keys of 256 KiB in all, and a key counts once |
| After one had, a batch of 5,000 writes in one group got `TOOLARGE` | The inherited watch made it cross groups | A batch that is too large to cross groups cannot have had a watch elsewhere, and inherits none. Any other that they make too large gets `UNKNOWN` or nil, and passes when it is retried |

**What remains.** Beyond that limit, or the node's budget, a first `EXEC` is refused. Having the old node test its watches would need no limit, but a key could change between that test and the commit.

**Tests.** In `CutTransactionTest`: `manyAbandonedWatchesOfUnchangedKeysRefuseNobody` and `aBatchThatIsTooLargeToCrossGroupsKeepsTheWatchesOfItsOwn`.
