# The borrowed full

**The problem.** After any failover, new writes had no backup until a whole full had been exported: 5.5 hours for 40 TB at the usual pace. With a
full that was slowed to 20 s, a promoted standby had none for 20 to 22 s. Yet the collection already held every one of those keys, as the former
cluster's. Planned switchovers make it worse, since they go there and back within seconds, and no full ever ends.

## What stands for the full

The ledger of history already had the fact: a restored cluster's branch says "at my time B, I equal cluster A as of T". The options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Let the successor write under the former cluster's id | Its clock may be behind, and the former cluster may have saved moments after T. One timestamp would name two states |
| A full whose catalog points into the former cluster's files | It reads and writes a catalog of 2.5 million files, and the files hold versions that need merging. "A backup holds only its own files" is what makes deletion safe |
| A manifest that lists the former chain's ids | Rounds get folded, and a damaged backup could not be gone round |
| A new field of manifests and summaries | A new format of the log's checkpoints, for three values |
| **A full without data, whose id names A, T and B** | Chosen. Rounds and merged fulls already say what they are in their ids, so the log, a reindex and a copy carry it unchanged, and the manifest's signature covers it |

Its format is 4, which 0.7.1 refuses instead of restoring an empty cluster. That release reads only the newest manifests, so a file among the holds stops its deletions too, as for pins.

## Reading

A chain has a lender's chain behind it. The reader of the lender's live keys stands in for the full, and stamps its rows with B. So the clocks need no order,
and the lender's expiries and unfinished restores are judged at T. One flat merge of all backups was the first idea. It needed a time, a deadline and a list of
restores for each input, in the hottest loop. Nested, unchanged rows still pass without a copy.

The first design refused a third level, which ten switchovers in a row rule out. The bound is now 100 levels, after which a take-over exports. All levels share one reader's memory.

A reading of the log goes back only as far as one cluster's newest full. It now reads the whole log if it meets a borrowed one. Widening it just as far as the lender
would save that, but folding trusts a reading's bound to tell unlisted rounds from listed ones. The cost is a round's reading of every checkpoint part until the real full ends:
one part for a usual collection, and 61 for 250,000 backups.

## Keeping it restorable

| Danger | Rule |
|---|---|
| A deletion races the take-over | Each is an entry of the log that follows a reading in which the other is absent. The loser is refused |
| The lender is damaged or gone | `Standing.LENDER_LOST`. A purpose that bars it applies to the lender too, so a schedule exports a full, and a restore goes round or is refused |
| The restore was wrong | A borrowed full is never trusted, and nothing is pruned on its word. A real full follows. An exported one is compared with it by `backup verify`, and a merged one is proved against the cluster |
| Restored rows have their own timestamps, and borrowed rows have B | Both sides of a proof's sample count any earlier timestamp as B. The audit's own walk still compares them all |
| A former source returns, and its schedule fills the "gap" since it left | That would export all that it applied as a standby. Nothing before a cluster's newest borrowed full counts as a gap |
| A repair rebuilds a range from the backups | It reads the borrowed rows like any full's |

**Whose retention?** In 0.7.1 a former owner's backups stayed until somebody deleted them. With loans that leaks twice: the former owner's whole `--keep` stays, and its borrowed
full keeps a chain of the other cluster for ever. Pruning every former owner's would let a schedule that is typed in haste after a disaster delete seven yearly fulls. So the
owner prunes only its ancestors by the ledger, and only with a schedule that is older than its birth, which seemed to be the one under which those backups were made.
[That was not enough](bugs/inherited-schedule-prunes-what-the-successor-lacks.md).

## One history

The newest state needs no `--cluster` if the owner descends from the very branch that each other cluster last saved. "The owner's newest backup" would be wrong between a
former source's second take-over and its first new backup. "Any ancestor" has the same hole. Two restores of one source that both took the collection still need a name.

A third standby crosses to the successor without a write if the backups show that nothing changed between T and its own time. Otherwise it holds writes that the successor lacks,
and waits as before. A comparison would bring it over, but a failed one would leave keys of two clusters' times, which no round can plan from. Crossing alone undid an earlier fix:
an operator who did not know of the take-over could open a second cluster beside the successor. So such a promotion waits until the successor has been quiet for 12 s.

## A live owner

The leader reads what the owner has written, waits, and reads again. Merged fulls do not count, since a worker outlives its cluster. At first the files of any unfinished job counted, and one seed in six was refused beside a dead owner: the returning source was still exporting its own old full. That job is now also ended, since it kept the next full from starting. A busy owner writes every 3 s, and an idle one every 8 s.
Watching 9 s always would leave no time for the first round. So the watch takes 3.5 s, and for an idle owner until 9 s after its last round, but at most 8.5 s. An owner that [only exports](bugs/take-over-overlooks-a-slow-export.md) gets 8.5 s too.

The simulator's ninth seed still missed the ten seconds: the long watch, and then a write just after the first round. For three seconds after a borrowed full, rounds now come each second.
One seed in 400 then missed them again. At an `export.rate` of 1 KiB, one value of the real full put the rate in debt for over a second, and the round waited. So the real full
now begins ten seconds later, and until then rounds go at the pace of a restore's rows. They still give way to requests.
An owner that backs up only hourly is not seen. A file that the owner must answer would see it, but would cost every cluster a request every few seconds, and 0.7.1 would not answer.

## A bucket's requests

The simulator's store answers at once, which hid the real cost. On real processes, on a machine with a load of over 100, and with a stand-in bucket that took about 45 ms a request,
the command took 10.2 s. A write after it was saved at 13.0 s. Outside the watch of 4 s, about 90 requests went one after another, and 50 of them only borrowed the full. That now rests on
one reading of the log, and leaves the ordinary publisher for a lost race. Each look at the owner reads the log once and not three times. The command then took 7.9 s, of which 1.4 s went to starting it. Earlier writes were listed at 9.5 s, and the later one was saved at 10.9 s.

With a folder, on the same crowded machine, `bench/drill local --nodes 1 --keys 200000 --rate 500 --seconds 6` took 4.7 s for the command, and saw a later write saved at 8.9 s. Both include starting commands. No run had quiet cores.

Its tester repeated that with one node on each side, and logged the requests. At 45 ms, writes from before the command's end were listed at 8.7 s, and one just after it at 10.8 s. At 30 ms that was 7.3 s and 8.8 s.
The later write waits for two rounds of 2 s, each some 40 requests in a row. About half of those list or read the log's head, mostly unchanged. That is where the rest of the time is.

### The watch that had been kept already

A trace of the requests, in the simulator, corrected that. A round is 28 requests in a row, of which 13 read the log's head, and the command makes 34. At 45 ms those 90 take 4 s, and the watch takes 3.5.

| Option | Verdict |
|---|---|
| Remember the head | Saves five readings a round, or 0.45 s in all. But each is how some step sees a take-over, a deletion or a swapped share. Not built |
| Begin the second round beside the first | Saves up to a round, for a write that just misses the first. Two rounds would race for the log. Not built |
| **Count the time since the cluster first saw the owner's newest backup** | Saves up to the whole watch, and three requests |

A standby has looked each second, and a restore chose its backup before it loaded. If that backup is still the newest, the owner has listed nothing since, by this cluster's clock alone. A staging copy of a live owner finds a newer one, and watches as before.
An export that began after the last round gets the whole watch, since rounds wait for an incremental that mends a gap.

On real processes, with one node on each side, SeaweedFS behind a proxy that made each request take 45 ms, and a load of 85, the take-over began 2.5 to 3 s after the source's death. Before, the command took 7.6 s and a write
after it was saved at 12.4 s. Now that is 3.8 and 8.7 s, and in a second run 3.7 and 8.5 s. Each includes starting the commands. Most of the rest is the two rounds.

## Planted errors

`BorrowedFullTest` caught ten of eleven. It missed a reader that ignores a rollback which was running in the lender at the fork. `BorrowedChainTest` catches that, and a repair that leaves out the borrowed rows.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

| If | Then |
|---|---|
| The command is refused because the owner has written in the last seconds | It watches the collection for 3.5 s, or up to 8.5 s if the owner was idle, or was exporting without continuous backup. The time since this cluster read the owner's newest backup counts as watched. Stop the owner or, to end its backups while it runs, add `--force`. An owner that is between two backups is not seen |
| There is no `Borrowed full` | The collection does not reach the restored moment, or has damage there, or the history since the recovery is gone. The schedule exports a full. `status` gives the reason, or names the gap |
| The new cluster fails too | Recover and take over as before. Up to 100 borrowed fulls can rest on each other |
| `backup list` says that a borrowed state is lost | Replace the former cluster's files from a copy. The schedule exports a full meanwhile |

The collection stays one history. Its newest state needs no `--cluster`, and only a moment that two clusters cover does. Nothing deletes a backup that a listed
borrowed full needs. Otherwise the former cluster's backups age under the `--keep` and tiers of the schedule that came from it, not counting the time from
the restored moment to the recovery. They all stay until you run `backup delete` if:

- They have a write that the successor lacks, as after a restore to an earlier time. A copy then keeps them too.
- The schedule was created after the recovery, or keeps less than the former cluster's last did.

Borrowed keys show the time of the recovery as their timestamp. Version 0.7.1 neither reads nor prunes a collection beside a borrowed full.
