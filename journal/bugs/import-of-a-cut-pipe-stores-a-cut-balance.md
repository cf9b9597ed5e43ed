# An import from a cut pipe stored a cut balance

**Found by** a tester of imports, on real processes.

**How it showed.** `zcat` of half a file gave half of the rows, and `477` for `4775954`.

**Cause.** The end of a pipe counted as the end of a row.

**Fix.** CSV from anything but a regular file must end with a line end. JSON was refused already.

**Left.** A pipe that is cut between two rows has the very bytes of a shorter file, and a reader is not told how its writer ended. No fix is possible from the stream.
Only the writer's parent learns its exit status. Demanding a last line or a count would refuse the pipes that the manual of 0.7.0 allows.

**Test.** `ImportFileTest.aPipeThatEndsInsideALineIsRefused`. The one after it is expected to fail.

**Cost.** Whole CSV without a last line end must come from a file.
