# Bugs found by simulation

A seed tells its story only on the commit that it ran on, and the scenarios grew as they ran. So each bug has a test
that sets it up on purpose, and the seeds below are only a record. The tests in `RacesTest`, and those of the last three
rows, were seen to fail with their fixes undone.

| Bug | How it showed | Cause and fix | Test |
|---|---|---|---|
| A leader crashed on its own log | 3 of 5,000 Raft seeds (879) | It had been deposed without knowing, and a copy reset its log. The range layer resigns first, but the core did not demand that. It now resigns itself | `DeposedLeaderTest` |
| A healthy range fell to two voters, and one lost disk then ended it | Cluster seed 144 never healed | Removals were decided on a directory that lagged, and a move could take its target from a range that was short of voters. We saw the result, and inferred these two routes from the code. The range's leader now checks the fewest voters to leave | `range.MembershipTest`, and `Prober` in every seed |
| Ranges stayed short of replicas | With the bug above, 14 of the first 200 cluster seeds (14, 90) | A merge moved both ranges to the nodes that it saw at its start. It added a dead node as a learner, repair removed it, and so on, some 4,000 times in a minute. It also kept the range from repair for up to an hour. A merge now follows the left range, and gives up if a node is down | `RacesTest` |
| A restore failed with "older than the retained history" | 4 of 5,000 (2385) | Its emptiness check reads at a timestamp that nothing protects, and an outage outlasted the retention. It now checks again | `RacesTest` |
| A backup just after a restore failed with `RESTORING` | 1 in several thousand (14582) | Its timestamp was after the restore, but the replica had not yet applied the lifting of the fence. The export now tries again | `RacesTest` |
| A backup that was refused ran to completion | 2 in several thousand (20326) | The metadata leader waited for its rows to be durable before a success, but not before a refusal. The next leader never saw the failure. Refusals now wait too | `RacesTest` |
| A range had no leader for ever after one lost disk | 1 of 1,500 (1000072) | A learner was promoted without hearing of it, and then began a second copy. Being a learner without data, it refused to vote, though the four voters now needed it. That rule is for members whose log is gone, so it now looks at the log | `range.MembershipTest` |
| A scheduled incremental completed with nothing to restore it from | Seeds 218 and 372, once schedules were simulated | While it ran, a newer full completed, and pruning deleted its parent. No restore point within `--keep` was lost, but `backup verify` failed. Pruning now keeps what a running incremental follows | `ScheduleTest` |
| A drain never ended | 1 of 3,000 (788), once drains were simulated | A merge waited for its left range to lose a dead learner, and held that range so that repair could not remove it. It would have gone on for an hour. The earlier fix looked only at voters | `RacesTest` |

No seed found a lost or repeated write, a stale read, or an inexact backup or restore.

Three kinds of failure were the checker's own: twice it read a job's timestamp before the job had chosen one, and it
did not know all the good reasons for a refusal.

## How the checker works, and why

A general linearizability checker searches over orders, and unanswered writes make that expensive. We did not try one.
Timestamps already order each key's versions, so the simulator records every version that any replica applies, and
requires each to be the effect of exactly one write. Answers are judged at the end of the run, so a write that later
lands beneath a scan or a backup is caught too.

## Is it sharp enough?

Finding no safety bug could mean a blunt test. So bugs were planted, one at a time.

| Planted in the Raft core | Seeds that failed, of 2,000 |
|---|---|
| Acknowledging entries before they are durable | 300 |
| A lease that ignores epochs | 207 |
| Overlapping membership changes | 128 |
| Two votes in a term | 9 |
| Answering a vote before it is durable | 6 |
| Committing an earlier term's entry by counting copies | 0, then 79 |
| Voting just after a restart | 0, then 22 |

The last two need a fault at one exact moment. The second figure is after adding faults aimed at a leader's election and
first commit, and at the one follower that a lease rests on. (The first bug in the table above was then still present,
and accounts for about two of those failures.)

| Planted in the range layer | Seeds that failed, of 400 |
|---|---|
| Reading before an entry of the leader's own term is applied | 91 |
| Reading without a valid lease | 0, then 83 |
| Ignoring the order of pipelined writes | 42 |
| A split that forgets receipts | 25 |
| No check for an old disk | 10 |
| A merge that forgets receipts | 2 |
| Serving the right half while a split is on its way | 2 |
| Not checking ownership again after a read | 0, then 1 |
| Merging before every replica knows of the freeze | **0** |
| Counting a frozen range's later entries as a seal | **0** |

We had guessed that clients would find a stale lease by themselves. They do not: they soon avoid a node that is cut off.
`Prober` now asks replicas directly, which gave the second figures. The last two rows are real gaps at this number of seeds: passing seeds say little
about those rules. Both now have tests of their own: see [planted-bugs.md](planted-bugs.md).

Line coverage showed another gap: with so little data, no copy ever had a second part. The simulated store now ends
pages early. Trimming the range journal needs megabytes, so it has a test of its own.

## A learner that had become a voter

Cluster seed 506640, at e16f26d, left a range with two voters. A move removed a learner that it did not want, with no
floor on the voters, since removing a learner needs none. But its directory was out of date: the learner had been
promoted, and had taken another voter's place. The earlier fix for stale removals had covered only voters. Every removal
now carries the floor, and the leader applies it if the node is a voter by then (`MembershipTest`).

## A disk rolled back in place

Adding this fault showed a limit, first by reasoning and then in a scripted run. Nodes 1 and 2 commit a write while node
3 is cut off. Node 2's disk goes back to a snapshot, node 1 is cut off, and node 3 returns. Node 3 knows no better, so it
vouches for node 2, and the two elect a leader without the write. Node 2 cannot tell this from a restart. The only cure
we saw is to wait for every peer at every start, which would keep a range down while any one node is. The first release
shipped with that limit; [old-disks.md](old-disks.md) has the fix.

## An old copy whose witness crashed

Cluster seed 710374, at e0c4b6e, lost committed entries; it was one of 14,000. Node 1 leads,
and commits entries 8 to 12 on node 2's acknowledgement while node 3 is behind. It is killed a tenth of a second later,
before its note of node 2's position is on disk. Node 2 then comes back on an older copy of its directory. Both peers
vouch for it, since neither remembers more, and nodes 2 and 3 elect a leader before node 1's refusal matters. In this
seed the clients had already timed out, but the same writes could have been acknowledged.

We had assumed that asking every peer made a copy safe. It does so only if a peer's memory is durable before it counts
an acknowledgement, and that would put a second fsync into every write.

The fix uses the peers' logs, which are durable: node 1 still had the entries. A replica on a copied directory stays in
doubt until it has caught up with a leader, also across restarts, and says so in its votes. A candidate needs a majority
of sure votes, or else every voter's. Never voting while in doubt would be simpler, but a whole cluster could then not
be moved to new disks. `LeaseTest` has the story, and lost an acknowledged write before the fix.

## The first 100,000 seeds

Cluster seeds 1,000,000 to 1,099,999 at 93a8798 were 719 simulated hours. None lost a write or gave a wrong answer. Five
never healed, for three reasons. Each has a scripted test that fails without its fix, since a seed tells another story
once the code changes.

**A drain that never ended** (1005421, 1005600, 1025895). A move or merge keeps its target for up to an hour. Here the
target's nodes had since begun to drain, so none would take the lease, and placement starts nothing else on a range that
is moving. A move now ends when a target with fewer leaving nodes can be had (`node.MembershipTest`).

**A copy that was too old** (1085559). A range had four voters: one gone, and one that had thrown its data away. The new
leader needed that one to commit anything, so it could not learn that its last entries were committed, and offered a copy
from before them. The receiver had applied those entries and released its log, and rightly refused, for ever. It now
tells the leader its commit index (`range.MembershipTest`).

**A split that only the other node knew of** (1081952). One voter was gone. The second had the split in its log but did
not know it to be committed. The third had only the right half, by a copy. Each refused the other's copy as overlapping.
The refusal now names the newer range, whose id proves the split committed.

Our first version of the last two fixes believed such news at once. That is Raft's trap of committing an earlier term's
entry: a leader between this one and the one that committed it may lack the entry. A leader now believes it only while it
holds the lease, or once it has been elected again since it heard.

## The second 100,000 seeds

Seeds 5,000,000 to 5,100,189 at 5672f5b had the new [check for old disks](old-disks.md), and restores in parcels. None lost
a write or gave a wrong answer. Three left a range without a leader after a power cut, both causes being that check's.
`range.MembershipTest` has a story for each, which fails without its fix.

- **The longest log, and no replica** (5014809, 5061299). A node's store had lost a split that its log remembered. It
  refused every candidate, and all had to agree. It now stands aside, as a replica without data already did.
- **A doubt that fed itself** (5041828). A node took no new replica until all of its own had caught up. One never could,
  as it had been merged away, and the range that would have told it so needed this node for a majority. It is now
  enough that they have been vouched for.

## A restore's rows written twice

Of 81,800 seeds at a4b549f, one failed: 7065809, with "a scan saw half of a restore". The scan had seen all ten keys with the
right values. The restore had become visible at 17.3 s, but one node was paused and another killed, so a range could not lift
its fence until 18.3 s. A repeated load reached it first, and wrote eight rows again with the same values. The checker took a
restore to last until its last version.

A repeat cannot make a restore partial. The visible time is chosen after every row is acknowledged, a load always carries the
same value for a key, and a range answers nobody until its fence is lifted, after which it refuses loads.

| Option | Finding (reasoned, not built) |
|---|---|
| Close each range to loads before choosing the visible time | One more pass over every range, and a new log command and job phase that the last release cannot read. It prevents only a second version of the same value |
| Skip rows that are already there | A read for each row, and replicas of two releases would apply one entry differently |
| Each range lifts at its own last load | A backup could then choose a time that one range refuses |
| Correct the checker | Chosen |

A restore now lasts, for the checker, until the last version that changes a value. It also gained a rule: no version at all may
appear once the job has ended, where before only a changed value was noticed. `FenceTest` sets up the repeat, and the planted
bug `restore-visible-early` shows that half a restore is still caught.

## A new cluster that took itself for an old one

A backup may run beside a restore only once every node is known to be of a version that can do it. The coordinator asked as its
term began and then every five seconds. In one seed a founder was still starting at the first asking, and some node was down at
each later one, so a restore held up backups as it does during an upgrade. Nothing was wrong but the refusal. The coordinator now
asks again after 10 ms, and doubles that pause. `NewClusterTest` failed before, once its network was slow enough to make a founder late.

## An incremental with no time to cover

Seed 40420957, at commit `5992455`. "Now" is the later of the clock and the newest stamp in any leaseholder's log. Just after
an election that stamp was 45 ms ahead of the clock. A backup took it, and the next incremental, 18 ms later, got the very
same time and failed. A schedule would have answered that with a needless full. An incremental of the newest state now
waits if its parent is no further ahead than a stamp can be. `RacesTest` sets it up.

## A round that was slow, not stuck

Seed 40710438, at the same commit, waited 120 s for a round. That round had 943 KB to export at an `export.rate` of 4 KiB/s,
which is 230 s of one node's rate. Shared unevenly by three nodes it took 128 s. It was exact, and the next took 0.2 s.
The checker's two minutes took no account of the rate that the seed itself had set. For a continuous schedule it now adds
the time that one node needs for the unsaved bytes, which is nothing where the rate is unlimited.

## A half-copied replica that is ahead of its leader

Seed 50110592 at e327dd9 ended with a range that served nothing, and 0.4.0 shipped with that limit. Its voters were 1, 2 and 4.
Node 4 had committed a split without node 1 hearing of it, had begun to copy the left half to node 2, and was then lost. Node 1
led at the generation before the split, and could not commit without node 2. Node 2 was hollow at the generation after it, and
refused an older copy. No right half was left to prove the split.

This was the third time that a leader could not learn of a commit, and the first two cures had each matched one story. The
right half's id proved a split, but a grandchild's did not, and nothing proved a merge or a change of members.

| Option | Finding |
|---|---|
| Let a hollow replica take an older copy (reasoned) | Its span would grow back over keys that it had given up. After a merge it has also destroyed the right half that the older state needs, so it would turn hollow again at the next entry |
| Log the offer's index as committed when a copy begins (reasoned) | The log would claim entries that it lacks, and replicas that are already stuck would stay so |
| Any later generation over the leader's keys proves its next change committed | Chosen (`CommitProof`). It replaces the rule about ids, and needs no new message: the refusal sends the descriptor as `Obsolete`, which older releases ignore |

A key's generation rises only when a change is applied, and a leader's log holds every committed entry. So the first change after
its applied index is committed, if any is. A leader that is several changes behind learns one from each refusal. As before, it
believes this only under a lease, or once it has been elected since it heard.

The seed passes at e327dd9 with this fix alone. `CommitProofTest` has the story for a split, a merge and a new member, and all
three left the range without a leader before.

## Seeds that vary timeouts and limits

The constants were sized for real clusters. A simulated one has a few ranges and kilobytes, so no seed filled a window, trimmed the
range journal or summarised a job's checkpoints.

| Option (only the last was built) | Why not, or why |
|---|---|
| Make them settings | Operators would get fifty switches that nobody should touch |
| Rewrite the constants as classes load | The compiler has already copied numbers into the code, and seeds on different threads share classes |
| Scale every timer in the simulated loop | It reaches no size, and would also shorten the waits that safety rests on |
| A `Knob` beside its use, with the bounds within which the system must work | Chosen. A real node reads the usual value |

A seed turns none, a tenth, a quarter or half of them. Turning all would make every run a crawl, in which little else happens.

| Planted bug | Cluster seeds that failed, of 100, without knobs | With them |
|---|--:|--:|
| The range journal is trimmed past what is still needed | 0 | 2 |
| A summary of checkpoints loses a piece | 0 | 3 |
| The log is released up to what is applied when a flush ends, not when it began | 0 | 0 |

The last is probably out of the simulator's reach: a flush is one task there, so nothing is applied during it.

We expected the first runs with knobs to fail, if only by running out of time. They did not: 5,100 cluster seeds, 200 of recovery
and 3,000 of Raft passed, the last 700 of the cluster's with the knobs of reports and jobs too.

## A removal that only one node had heard of

Seed 60902786 at ba6413b8, one of 18,000, left every range without a leader. It had no knob turned. Node 3 was removed, node 2 heard of
that, and all three lost power. Node 2 would not speak to node 3, so node 3 waited for its word. Node 1 still heard node 3, and so needed
its vote, since all logs were in doubt. Only the metadata group could have told it, and that was waiting too.

A removal is final, and a member's row has a version, so a peer's word is as good as the leader's. A node that has no metadata leader now
tells the peers that it hears of any silent one that it knows to be removed or replaced. It uses the call that already passes addresses on,
which older releases answer and ignore. Telling the removed node would only have stopped it, and left node 1 waiting for an operator.

Our first fix passed its scripted test, in which node 3 stays down, and the seed passed too. But the fix had changed the seed's story. Switched
on only after the faults, it failed: node 1 knew of the removal, yet kept the links that it had open, so node 3 never fell silent. Links to a
node that has left now end. With both parts switched on after the same faults, the seed passes. `OldDiskTest` and `PeerLinksTest` have a part each.

## A backup deleted before its job had ended

Continuous seed 72401106 at ac2758ff waited for a round for ever. A schedule's first full had stored its manifest, and its coordinator
lost power before the job's last row was committed. `backup delete` then removed the backup, and with it the mark by which nodes know the
destination. Each later coordinator took the missing mark for an unmounted share, and waited. A job that is finishing cannot be cancelled, so
only `history.max-hold` would have ended it, and the schedule took no backup meanwhile.

A finishing job now fails if its mark is gone while the collection's identity is there. Without that, or with another than the schedule's, it
still waits. It sweeps no files, since a mark can merely look absent. The identity is read only once the mark is missed, so the
seed keeps its story up to that moment, and passes. `RacesTest` has both the deletion and the unmounted share.
Seed 82300969 at 505c3a2f was the same.

Reading that code showed a worse neighbour, which no seed had found. An attempt that was repeated just after the deleter had removed the manifest found
the files still there, and listed the backup again as they went. [Taking the manifest back](safe-deletion.md) leaves it listed for a moment, or for good
if the publisher dies. So a publisher that finds no manifest also looks first for the deleter's tombstone, at the cost of one small read.
`DeletionRaceTest` repeats the attempt at every call of the deletion.

## The longest log on a voter without data

Continuous seed 72401165 at ac2758ff left a range without a leader. Its voters were 1, 2, 4 and 5, and node 1 was lost. Node 5 had the longest log
and had thrown its data away, so it refused both candidates and could not stand. Letting such a voter stand aside had cured only elections in
which all must agree. Here its vote was needed for the majority itself.

| Option | Finding |
|---|---|
| Count its refusal as a vote (reasoned) | With three voters, its log may hold the only copy of an acknowledged write. With four, its last entry may be a removal that two nodes committed |
| A follower copies its data to it (reasoned) | Copies belong to a leader, and the follower may have applied less than that log has released |
| It is elected, passes its log on, and resigns | Chosen. It is an ordinary election, and needs no new message |

It stands only after eight refusals with no leader in between, so a group that can elect another does. It goes by the members in its log, serves
nothing and offers no copy. It resigns once one voter has its log, or after a second. The seed keeps its story up to that election, and passes.
`HollowVoterTest` has three stories, and each left the range without a leader before.

Raft seeds never discard data, and 4,000 of them elected no such voter. A scratch copy of that scenario discarded data often, and stood after
one refusal. Its 3,000 seeds had 1,986 such elections and broke no rule of safety. It says nothing of progress: 301 seeds never healed. In the 12 that
we read, no voter had data left, or a leader with data could not get its copy taken, which that scratch host had no means to report.

This does not help if every other voter is behind the start of that log, or if the node has the log and no replica at all.

## The run for 0.5.0

At 897a62b8, 102,000 new seeds passed with timeouts and limits varied: 92,000 of the cluster, and 5,000 each of recovery and continuous backup.
A few small fixes to backups and restores came after it. The seeds missed the worst bug of the release, [a full that lacked the end of a range](checking-every-promise.md#a-full-that-lacked-the-end-of-a-range),
because a simulated task is never interrupted. `ErasureOrderTest` lets the writer overtake the loop at one such place. No seed does that yet.

## Cost

After warm-up, on a busy shared machine, a cluster seed took 0.22 to 0.33 CPU-seconds for about 25 simulated seconds. A
Raft seed took 0.017, and a log seed 0.008. With the second store, the comparison of replicas, schedules, drains and
overload, 3,000 cluster seeds took 0.43 each, on far more crowded cores. We did not measure which of those matters most.

## Under the check of one order

These are `cluster` seeds, with damaged segments, large values, Redis users, upgrades and a node that misapplies writes. None failed the check of the order.

| Commit | Seeds | Failed | Cause |
|---|---|--:|---|
| 1f11e7ae | 1 to 4,000 | 1 | 854: [a damaged leader beside a draining node](bugs/damaged-leader-keeps-its-lease-beside-a-draining-node.md) |
| 7cb2da1d | 4,001 to 6,000 | 13 | Disputes that never ended, from a fix of that hour. Ten were replayed with 143c61e3: nine passed, and 4612 was the bug above |
| 0d2a7b23 | 1 to 2,000, and 4,001 to 5,000 | 2 | 4612, and 4684 |
| 268c322e | 1 to 5,000 | 1 | 4684 |
| 268c322e | 5,001 to 10,000 | 2 | 7826 and 7928 |

Seeds 4684 and 7826 were [a copy that was not compared](running-hash.md#copies). Seed 7928 looked like a stall, and was a loss: copies of a split's
left half erased the right half's last keys. f18d81db mends that.

Two stalls gave no wrong answer. We later replayed each at its commit, and read its messages.

- `addresses` seed 2010 at ae0092d9: a node stops just after a split, and the new range takes no write for 5.3 s. A second voter had no data of the new half yet, and asked for
  a copy. The stopped node came back on another machine, and waited for that voter to vouch for its disk. So the range had one usable replica of three until then.
- `bank` seed 3048 at 4db0956d: one metadata voter sets an old disk aside while the others reboot, and the group serves only 100 s later. It had a leader within four seconds.
  But the follower needed a copy, and the leader offered none in that time. Its question for a hash had no answer. By the code that is [the wait for an uncompared copy](running-hash.md#copies),
  and we did not find what ended it. Seed 2167 of an earlier build looked the same, and was not replayed.

`cluster` seed 1067 at 4db0956d reported a version without an author, and the checker was wrong. A transaction of unknown outcome had made both of its versions,
a delete and a put. The checker gave the delete to another write of unknown outcome, which left the put unexplained. It now attributes values before deletes.
