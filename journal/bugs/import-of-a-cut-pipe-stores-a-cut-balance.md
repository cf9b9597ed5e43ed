# An import from a cut pipe stored a cut balance

**Found by** a tester of imports, on real processes.

**How it showed.** `zcat` of half a file gave half of the rows, and `477` for `4775954`.

**Cause.** The end of a pipe counted as the end of a row.

**Fix.** CSV from anything but a regular file must end with a line end. JSON was refused already.

**Cost.** Whole CSV without a last line end must come from a file.

## A pipe that is cut between two rows

0.7.1 left this open: such a pipe has the very bytes of a shorter one, and a reader is not told how its writer ended. So `import -` exited with 0 after 500 of 1,000 rows.
That rules out a right answer for both pipes, but not a refusal of both.

**Fix.** A pipe needs `--rows N`. Or `--run` starts the program, and so learns its exit status. It uses `bash -e -o pipefail`: with `sh -c`, `zcat f | sed ...` would have
had the same bug one step further in. A file that changes while it is read is a pipe in disguise, and is refused too.

| Option | Why it lost |
|---|---|
| `backup dump` ends with a line that has its count | Every program that reads a dump expects a key on each line. Dumps of older releases have no such line, so a file without it must pass anyway |
| Read `.gz` and `.zst` here | `--run 'zcat FILE'` does it, for every format |
| Find the pipe's writer in `/proc` | Only its parent learns its status |

A file that was cut between two rows before the import began still looks whole. `--rows` checks that too.

**Tests.** `ImportFileTest.aPipeThatEndsInsideALineIsRefused`, and the two after it.

**Cost.** Scripts with a bare pipe get a refusal, which names the remedies.

**The first fix left a hole.** A file that was deleted while it was read, as a failed writer may do, skipped the check for changes. `ImportCommandTest.aFileThatChangesWhileItIsReadIsRefused` has both cases.
