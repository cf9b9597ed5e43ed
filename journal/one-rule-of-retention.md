# One rule of retention

**The problem.** A schedule, its copy and `backup copy` each worked out what to keep, and knew different things. Five losses came of that, all just after an outage or a change of owner.

`RetentionRule` is a function of a `Keep` and a `Past`: the turns of the history, each with its last configuration, its outages and whether it has dropped writes. The backups give all of that.
A schedule adds its cluster's present configuration, which may be ahead of them.

| Question | Options | Chosen |
|---|---|---|
| Where are a former cluster's outages? | Handed down in a row, or read from its own backups | Its backups. A copy needs no cluster then, and they matter only while those are there |
| Which of them count? | All, or those in its turn | Those in its turn. A former source may be off for a month while its successor runs |
| What of 0.8.0, which saved none? | Assume none, never prune, or guess | Any pause between backups of over twice the median counts as one. An outage shorter than that is missed. Tiers ignore the guess, since their own holes would look like outages for ever |
| What does a copy fetch of a spared turn? | All that it would keep, or only what its own age asks for | Its own age. Otherwise a new schedule would send weeks of pruned fulls to the other region again |

## The scenario

`retention` plays over a year on paper, and `PromisedMoments` works out from the events alone which moments each place owes.

Its first runs showed a gap in the new rule. Once a turn's last backups have aged out, an old monthly full is its only witness, and knows neither its later outages nor its later options.
The rest of such a turn now counts as an outage, and a copy takes whichever place has the later witness. The options are still those of the witness: to spare whatever is unknown would keep every
former cluster's monthly fulls for good. The model allows for that one case.

It was also run against the jars of 0.8.0, with that release's few lines from `Pruning` and `ScheduledCopy` in place of the rule, and with some events left out each time. It has no running clusters, so it cannot find a pause that deletes on.

| Events | Place | Seeds of 20 that fail on 0.8.0 |
|---|---|---|
| Only schedules, tiers and pins | Both | 0 |
| Slow deletes | Both | 18 |
| Outages | Copy | 11 |
| Outages and changes of owner | Collection | 17 |
| Changes of owner after a delay | Copy | 20 |
| Changes of owner with new schedules | Copy | 17 |
| The same | Collection | 14 |
