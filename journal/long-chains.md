# Choosing among many backups

## The problem

Verifying one full and 4,000 empty incrementals took about 30 s, and 2,000 took 6. There was no data to read.

- Each link of a chain was found by a scan of all backups, so one chain cost n².
- `verify` made the chain of every backup, only to see whether there was one. That made it n³.
- A schedule's look at its collection compared every backup with every other.
- Pruning listed what each aged full would replace, and folding built a new timeline for each round.

## The index

Both searches of a chain ask one thing: of the backups that start by a time, which ends last? For the full that is the
newest that can serve, and for an incremental the longest step. With the backups in order of their ends, the answer is the
last one that starts by then. The earliest start from each position onward never falls, so one array and a binary search
answer it (`StartIndex`).

An interval tree would answer more, such as all backups that overlap a window, but nothing asks that. It was not built.

Whether a backup has a chain is now a search in the covered windows, and no chain is made. A round's replacements come from
one more index for each level of round.

## Numbers

`bench/chains choose`, on three cores of a busy machine. Each figure is the first of two runs, in milliseconds, and
includes building the index. Version 0.6.0 was given a tenth as many backups.

| Collection | Question | 0.6.0, 25,000 backups | Now, 250,000 |
|---|---|--:|--:|
| A full every 25 | Restorable periods | 907 | 379 |
| | The newest chain | 82 | 124 |
| | Where a schedule stands | 11,465 | 381 to 684 |
| | What to prune | | 268 |
| One chain | Restorable periods | 895 | 111 |
| | The newest chain | 719 | 179 |
| | Where a schedule stands | 10,370 | 314 to 340 |
| Only fulls | Restorable periods | 2,045 | 140 |
| | Where a schedule stands | 31,221 | 554 to 640 |
| Rounds, folded by 60 | What to fold | | 713 |

Folding first took 1,467 ms. Half of that was the regular expression for a round's id, which is now parsed by hand.

Verifying the 4,000 empty backups takes 6 s, with the command's start.

## How it was checked

The classes of 0.6.0 were run beside the new ones on 20,000 random collections, with two clusters, plain and encrypted
backups, rounds and restores. All 5.5 million answers and refusals were equal. `ChainChoiceTest` keeps that comparison,
against a plain search.

## Left

`backup delete` still makes two chains for each backup that stays, so its cost is the number of backups times the length
of a chain.
