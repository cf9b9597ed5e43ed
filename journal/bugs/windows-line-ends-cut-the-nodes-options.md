# Windows line ends cut the options in the environment file

**Found by** a model that tried other systems' public failures on 0.7.1.

**Cause.** With CRLF, systemd ends a value at the backslash that was to continue it.

**Fix.** `deploy/stillframe.env` has no continued line.

**Test.** None in the repository. A script that calls systemd's own parser passed.
