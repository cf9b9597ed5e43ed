# An online restore cannot end without its files

**Found by** the tester of repairs, on real processes. Both were known issues.

**How it shows.** A file that no other chain covers is damaged, or the collection is lost while a copy of it is whole at another URI. The job stands, its keys stay closed, and every full waits for it.

**Likely cause.** `JobDesk` refuses every end of such a job, and `OnlineProcedure` is tied to one location and chain.

**Open.** Let the job go on from any collection that has the same state. Let an operator give damaged spans up, which opens them empty, names them, and has the schedule take a full.

**Test.** `OnlineRestoreLimitsTest.aFileThatIsLostForGoodDoesNotKeepTheOtherKeysFromAFull` and `theJobCanGoOnFromACopyOfItsCollection`, which are expected to fail.
