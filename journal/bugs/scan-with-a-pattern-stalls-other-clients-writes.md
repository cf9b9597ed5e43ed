# `SCAN` with a long pattern stalls other clients' writes

**Found by** a tester of costly requests, on real processes of 0.7.0.

**How it showed.** 1,500 keys of 8 KB were padded with `a`. Thirty pipelined `SCAN`s for `g*`, 250 `a`s and `b` took over 60 s.
Other writes through that node took up to 4.5 s, and 36 to 50 failed.

**Cause,** from reading the code. `ScanCommand.readPage` runs `Glob.matches` for a whole page on a network loop, at up to 256
times 8,192 steps a key.

**Fix.** `Glob` no longer goes back in the key. It keeps one bit for each place in the pattern, and moves them all at each byte: at most five
words, where it took up to 256 steps. Matching on another loop would only have stalled that loop's clients.

**Cost.** Each pattern builds a table of 256 rows.

**Test.** `GlobTest` compares it with regular expressions. It also counts the reads of a key of 8,000 bytes, of which the old way made 1,945,250.
