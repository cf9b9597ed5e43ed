# A drill fails on a scratch volume with `noexec`

**Found by** the tester of outside services.

**How it shows.** A node runs with its directory on such a volume. A drill fails there, with the last lines of a stack trace.

**Likely cause.** `TrialProcess` makes the scratch folder its child's `TMPDIR`, where native libraries are unpacked. Of an uncaught error it keeps only the last lines.

**Open.** Pass the folder in the order, leave `TMPDIR` alone, and report the error's first line.

**Test.** None, since it needs a mount.
