# Reverse scans

**The problem.** "The last 20 payments" needed inverted timestamps in keys. The target was at most twice the cost of a forward scan.
Every source of rows in the store moves only forwards, and clients find a range only by a key that it holds.

## Reading backwards

| Option | Verdict |
|---|---|
| Give every `RowSource` a `previous` | Not built. Rows have no link back, and the merge's key codes hold only for rising keys. It would also touch the path of every export |
| Guess a start, scan forwards, and turn the result round | Not built. Each wrong guess opens all layers again, and a guess is poor where keys are deleted or hot |
| Let each layer go back by its own index, a stretch at a time, and read each stretch forwards | Chosen. It reuses the forward sources whole, with their clears and checksums |

A stretch starts as one block and doubles up to 32. A hot key's older versions are skipped by the index, and a large value is read only if its row wins.
Reverse scans keep no notes of dead spans, so one that starts behind many deleted keys passes them each time.

## Finding the last range

A second kind of lookup, "the range before this key", would have gone through the route cache, the directory, redirects and leader searches.
Keys have a greatest length, so there is a greatest key below any bound: lower its last byte, and pad it with `0xff` to 8 KiB. A reverse scan is routed by that key,
and nothing else changed. It is never sent with the request. A client with an empty cache pays one call to the directory for each range, since routes are fetched forwards.

## Cost

One node and the load generator shared six cores of a busy machine, with 1.5 million keys and 64 scans in flight. The directions ran in turn, for 4 s each, and every answer was checked.

| Scans a second | Forward | Reverse |
|---|--:|--:|
| Of 10 keys | 23,800, 11,300, 17,900 | 18,900, 17,800, 18,900 |
| Of 1,000 keys | 1,810, 1,650 | 1,800, 1,550 |

Data larger than memory was not timed. There a reverse scan should make more and smaller reads, since each stretch begins with one block.
