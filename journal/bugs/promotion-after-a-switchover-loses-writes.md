# A promotion after a committed switchover lost the last writes

**Found by** reading. No release had the bug.

**Cause.** The standby's time stayed where the first pass had begun until the command told it to open. If the command died after the source's commit, the standby
took the relayed rows back after 6 s. A promotion by hand did the same at once. With the source lost too, the keys opened at the last backup's time, and
the Java clients, which leave at the commit, were served from them without a word.

**Fix.** Before the source may commit, the standby commits that it has reached the last write. Giving up then goes back only to that time, so there is no way left to open it with less.

| Option | Verdict |
|---|---|
| Tell the standby the last write's time beside the last pass, and refuse a promotion below it | No added round trip. But it throws away writes that it holds, and the operator's only remedy would be to accept their loss |
| Keep the pass, and say so beside the commit | The commit can win the race |
| **Keep the pass, and say so before the commit** | One more round trip to the standby and one metadata commit in the pause. It replaces the check that the standby is alive |

A standby can so be ahead of its collection after a switchover that was given up. It goes on from the middle of a backup's window, as it does after rounds were folded.
The first try then waited for ever in `job promote`, since a collection that ends before the standby's time looks like a share that is not mounted. The job now remembers how far the collection had led it.

**Test.** `SwitchoverTest.aStandbyThatIsPromotedByHandAfterTheCommitHasEveryWrite`.
