# `reopen` beside a switchover left two clusters open

**Found by** reading, in 0.8.0.

**How it showed.** The source opened again, though its standby served or was about to.

**Cause.** It took the operator's word, although the command can usually reach both.

**Fix.** The command asks the successor, and refuses if that serves or may be about to. If both open all the same, the successor's claim is newer than the reopening, and closes the source. A standby that is promoted by hand beside a switchover serves no earlier client until it is declared.

Making the claim the one decision would be exact, but would put the collection into every pause. It was not built.

**Tests.** `ReopeningTest`.

**Cost.** `reopen` waits 3 s for a successor that is gone.
