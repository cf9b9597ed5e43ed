# A review of the loosened checks

Each of these checks was changed after it had failed. Somebody who wrote none of them read them again.

| Check | Verdict |
|---|---|
| The feeds' judge accepts an import that cannot start in an outage | Right: a command fails at once if no node serves, only that error passes, and no row may appear. But the import was timed from before a listing that waits outages out, so an outage that had ended excused it. It is now timed from its own start |
| Refusals of new commands in an upgrade from 0.6.0 | Right for `IFATLEAST`, which 0.6.0 lacks, but too wide twice. `CROSSGROUP` passed for any command, and now needs keys of two groups or a watch. A syntax error passed at nodes that were already upgraded, and no longer does. `faults/tests` has a doctored record for each |
| A full may be ahead of the rounds | Right as it is. Only a period of one moment passes, and only if a later listing covers it from the start. Rounds that go on from such a full still count as a gap, and the lag is now that of the rounds alone |
| Reverse scans may be refused in a simulated upgrade | Right, and stricter than scanning only forwards. Only that one error passes, only for a scan that began before every node had heard of the upgrade's end, and every scan that is answered is judged |
| `UsersTest`: a revocation that most nodes lack binds them within an hour, where the test had asked for 15 s | Right, but it is a bound, and not what the old test asked. Those nodes cannot tell a cut from the death of the metadata group, through which another test wants them to serve. The command fails and says so, and the test checks both sides of the hour |
| `UsersTest`: a revocation after the cluster has grown | It passed if the revocation failed for any reason. Now the user may be served only if the failure warns of just that |

Neither `faults.feeds` nor an upgrade from 0.6.0 was run on real processes as part of this review.

## A second review

Another reader, who also wrote none of them, agreed with the first four verdicts, but for one gap. These were left:

| Check | Verdict |
|---|---|
| The refused import | Its end was timed after a listing too, so an outage that began after the refusal excused it. It now ends with the command. `faults/tests` has doctored records |
| Seed 11 of `collection` was left out | It runs again, and [its bug](bugs/deleted-round-leaves-a-gap.md) has a directed test |
| A simulated operator vouched for last replicas | It is gone. The one that is left only ends disputes after planted misreads. The wait that remains is now a known issue in `RunningHashTest` |
| `RunningHashTest` waited for a replica's mark | Restored: the replica must stop serving before it is marked |
| `RunningHashTest` forces two set-ups' order | Right, since a replica that has been copied may serve. But the other orders had lost their test. A new one kills the third node at seven moments, and the wrong value must never be served |
| Four tests of the holdover give `node lost` | They assert what they did, and [cannot do without the word](bugs/reboot-beside-absent-nodes-slows-writes.md). That writes go on without it was no longer asked anywhere. It is now a known issue in `WriteOrderTest` |
