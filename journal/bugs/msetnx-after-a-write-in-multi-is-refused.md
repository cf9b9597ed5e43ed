# `MSETNX` after a write in `MULTI` is refused

**Open.** **Found by** a tester of the clients, on real processes of 0.7.0.

**How it showed.** `MULTI`, `DEL k`, `MSETNX k v` and `EXEC` got `ERR` and then `EXECABORT`. Redis answers 1 twice.

**Cause.** Not traced. No fix has been made.

**Test.** `RedisMeaningTest.msetnxSeesAnEarlierWriteOfItsTransaction` is expected to fail.
