# A long line for a key times out

**Open.** **Found by** an outside case, on real processes that shared three busy cores.

**How it shows.** 900 connections each send one `MSET` at a time on six keys. 69 of 1,968 got `UNAVAILABLE` or `UNKNOWN`. On five cores none of 9,273 did, with one of three nodes down.

**Cause,** by those numbers. A key serves one such transaction at a time. Near 45 a second, a line of 900 takes the whole timeout of 20 s.

**An option that was rejected.** A gateway could leave the wait in a moving line out of the timeout. But a write could then land over 20 s after its
connection had broken unseen, and the manual promises that it cannot. A cure must commit several of a key's transactions in one round.

**Test.** `ContendedTransactionsTest.aLineThatOutlastsTheTimeoutGivesNoError` is expected to fail.
