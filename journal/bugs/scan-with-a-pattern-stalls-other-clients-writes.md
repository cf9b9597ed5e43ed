# `SCAN` with a long pattern stalls other clients' writes

**Open.** **Found by** a tester of costly requests, on real processes of 0.7.0.

**How it showed.** 1,500 keys of 8 KB were padded with `a`. Thirty pipelined `SCAN`s for `g*`, 250 `a`s and `b` took over 60 s.
Other writes through that node took up to 4.5 s, and 36 to 50 failed.

**Cause,** from reading the code. `ScanCommand.readPage` runs `Glob.matches` for a whole page on a network loop, at up to 256
times 8,192 steps a key. No fix has been made.

**Test.** None yet. Matching takes no time in the simulator, and nothing counts its steps.
