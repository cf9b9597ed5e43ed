# `MSETNX` after a write in `MULTI` is refused

**Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** `MULTI`, `DEL k`, `MSETNX k v` and `EXEC` got `ERR` and then `EXECABORT`. Redis answers 1 twice.

**Cause.** No step can depend on another key, so the gateway decides each `MSETNX` beforehand, from the stored versions. It could not tell what
earlier commands would make of them, and refused.

**Fix.** It runs those commands through the ranges' own `WriteEvaluator`, without writing. Each stored version that the run looks at becomes a
condition of the write. An earlier command's fixed deadline could pass before the write lands, and so delete its key. The write therefore has
that as its own deadline, and is planned again if it comes too late. Nothing changes in entries.

**Left.** `IFEQ` needs the values themselves, so with it the keys must fit in one reply.

**Tests.** `RedisMeaningTest.msetnxSeesTheEarlierWritesOfItsTransaction` and `msetnxKnowsWhetherAnEarlierCommandsDeadlineHasPassedAtTheWrite`.
