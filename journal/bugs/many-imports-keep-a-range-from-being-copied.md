# After many imports a range could never get a new replica

**Found by** a tester, by reading the code, and then shown on real processes.

**How it showed.** One node took 1,650 imports of one key of 8,186 bytes each, and two nodes joined. The range stayed on one replica. The log said
that a message of 27,066,571 bytes was too large to send.

**Cause.** A range keeps every lifted fence, with both bounds. A copy's offer carried them all, in one message of at most 24 MiB.

**Fix.** Fences follow the offer in parts, with the receipts and holds. The same data directory then reached three replicas in under 20 s.

**A mixed cluster.** 0.7.0 would skip fences among receipts, so they stay in the offer until the upgrade has ended. Such a range is copied after that.
Nothing changes in how entries are applied or states are stored.

**Test.** `FenceTest.aRangeIsCopiedWithAllItsFencesEvenIfTheyOutgrowAMessage`.

**Cost.** One more part in the copy of a range that has fences and no receipts.

**Left.** Lifted fences are still never dropped. They also refuse a job's late requests, and tell a repair which jobs have ended, so their age alone does not
free them. Each costs its two bounds and about 30 bytes, in memory and whenever the range's state is saved, and each read and write of the range passes them all.
In that run imports slowed from about 15 a second to 2, on cores that had other work too.

## A lead beside it that is harmless

`EntryApplier.discard` keeps the rows that were fetched for its task, while `takeBack` drops them. But a batch answers "absent" for every key of a span that
it has cleared whole, and is asked first. Only the partial clearing of `takeBack` leaves it without an answer.
`TakeBackTest.aWriteInTheSameTaskAsADiscardDoesNotSeeTheRowThatWasFetchedForIt` passes, and fails if the batch stops answering so.
