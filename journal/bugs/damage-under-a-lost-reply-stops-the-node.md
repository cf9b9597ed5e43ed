# Damage under a lost reply stopped the node

**What happened.** A reply that a receipt does not keep is worked out again from the range's history. If that read met a damaged segment, the exception
left its thread, and the node halted. Every other read notes the damage and has the replica rebuilt.

**How it was found.** One of the first 1,200 seeds of the simulator's bank. In 0.6.0 only the retry of a very large reply takes that path. Now an increment
that queues behind a transaction's does too.

**The fix.** `LostReplies` notes the damage and answers `UNKNOWN`, so the client asks again. It must not redirect, as a read does, since that says that nothing
was written. `TransactionTest.aSumThatLiesInDamagedHistoryIsUnknownAndStopsNoNode` covers it.
