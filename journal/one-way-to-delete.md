# One way to delete

**The problem.** The log orders a deletion with publications and pins, since its entry counts only on the reading that it was chosen from.
Three things lay outside that order, and testers lost backups to each: a schedule that changes, a reader's new hold, and a copy that fetches a deleted id again.
The options below were reasoned, and only the chosen ones were built.

## A schedule that changes

| Option | Verdict |
|---|---|
| A flag that the pass reads | An entry may be on its way, and a replaced leader never sees the flag |
| Every `pause` adds an entry to the log | Exact, but nobody could pause during an outage of the store |
| The worker asks the loop before each batch | A simulated worker cannot wait for a loop |
| **A permit with a row and a lease** | Chosen |

A pass that finds something to delete stops, and its permit is committed as a row. The permit then lasts four seconds from each such commit.
The worker asks it after reading the log. To end one, the loop withdraws it. Only if an entry is in doubt does it take that number in the log, with an entry that changes nothing.
The next leader finds the row, waits out the lease, and does the same. So a command waits for the store only while a deletion is really under way.
After an hour without an answer the doubt is dropped, or a bucket that is gone would fail every later command.
Until the upgrade to 0.8.1 is final there is no row. A former leader's permit then still runs out, but its successor does not wait for that.

## A new hold

A hold could be an entry of the log, but a standby may have the right to write only `holds/`. A deleter could unlist, look again and list anew, but anybody may finish a deletion in between.

So each side writes first and reads second. The deleter posts a notice and chooses again. The reader writes its hold, and looks for notices. If one names its chain, it adds an empty entry, so that the deleter
must choose once more. If it may not, it refuses. Last it checks that the log still has its chain. On a full disk a deletion goes on without its notice, since nothing else can make room.

## A late delete in a copy

| Option | Verdict |
|---|---|
| New names for each arrival | The signed manifest has the names. It would take a new format |
| Never fetch an id again | A mistaken `--copy-keep`, or a later pin, could not be made good |
| Bar the id for some time | No time bounds a frozen process |
| **A notice for as long as deletes are unanswered** | Chosen |

The eraser posts the notice, checks the bar again, and sends each delete once, since a repeat would leave the first try behind. If it dies or gets no answer, the notice stays until the source
has none of those backups. Should the copy want one of them before that, it names the file to remove. Earlier releases neither post nor read notices. Real nodes of 0.7.1 and 0.8.0 pruned, respected a hold and verified beside them, and after entries that only fence or unlist.
