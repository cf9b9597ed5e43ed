# `import --run` completed without the last rows

**Found by** the tester of outside programs.

**How it showed.** `import --run 'cat FILE > >(sed -u ...)'` exited with 0 and about 46,000 of 50,000 rows.

**Cause.** When its child ends, the JDK drains the pipe and closes it, whoever still writes.

**Fix.** The child pipes the command through `cat`, and so outlives every writer. That costs one more copy of the text. A trap also reports failures inside `$( )`, `<( )` and `>( )`, and the shell waits for its background jobs and takes their status.

**What remains.** bash keeps no status of a background job that ended before a later command, or that a bare `wait` has collected, and `exit` inside `$( )` runs no trap. `jobs -p` and an inherited `ERR` trap were both tried on these.
A program that prints half its rows and succeeds gives the same bytes as a whole, shorter input, as does a file that is cut at a row's end. Only `--rows` can tell those apart.

**Tests.** In `ImportFileTest`: `itGoesOnUntilItsLastWriterHasEnded` and `aFailureInASubstitutionOrInTheBackgroundCountsToo`.
