# A switchover of very many ranges pauses clients, and fails

**Found by** the tester of limits.

**How it shows.** An idle source has 50,000 ranges on one node. Each `switchover` holds writes up two or three times, for 4 to 7 s, and fails. On eight idle cores it passed, with a pause of 4.4 s.

**Likely cause.** The pause has a fixed 5 s, and its work grows with all ranges. The fence's own entry leaves no range quiet, so each is sealed and read. `ChangeReader` also lists all of the node's leases for each 1,024 ranges.

**Open.** Count a range that has only taken the cluster's fence as quiet, and look quiet ranges up by span. Refuse before the first pause if the work cannot fit.

**Test.** None, since only a time shows it.
