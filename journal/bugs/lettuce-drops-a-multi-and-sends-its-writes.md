# Asynchronous Lettuce dropped a `MULTI`, and its writes ran one by one

**Found by** the tester of the guard, with Lettuce 7.9.

**How it showed.** A connection was reset before its node had read `MULTI`. Both writes behind it ran as plain writes, and a confirmed deposit was overwritten. `EXEC` answered `ERR EXEC without MULTI`.

**Cause.** At a reset Lettuce fails its oldest unanswered command, and sends the others again. The program had not read that command's future. The guard assumed that a `MULTI` either reaches a node or is sent again.

**Fix.** The first write of every new Lettuce connection waits while the node looks behind it for an `EXEC` or `DISCARD` without a `MULTI`. If it finds one, the writes are refused, and `EXEC` gets `UNKNOWN`.

| What is known | The wait | With over 1 MiB of pipeline behind the write |
|---|---|---|
| A `WATCH` of Lettuce may have been cut | 1 s | 5 s of refusals |
| Nothing | About 8 ms, since Lettuce resends in one burst | It runs |

That write also waits for the inquiry about watches, which takes up to a second while another connection is silent inside one. Later writes pay nothing.

**Open.** A program that reads no reply to `MULTI`, and sends `EXEC` after that wait, still has its writes applied. Until then its bytes are those of plain writes. Refusing all such writes after a cut `WATCH` would let one forgotten
`WATCH` stop every new connection's writes for a minute. A dropped `WATCH` leaves no sign at all. So the manual tells these programs to await both replies.

**Tests.** In `CutTransactionTest`: `norAWatchedOneWhoseMultiReachedNoNode`, `norAnUnwatchedOneThatBringsItsEnd` and `aFirstWriteThatNothingSpeaksAgainstIsSoonRunWhateverIsBehindIt`. `norOneWhoseEndComesLate` is expected to fail.
