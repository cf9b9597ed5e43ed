# Each lost answer doubled the next stall of rounds

**Found by** the tester of backups, in 0.5.0.

**How it showed.** Single uploads to S3 that got no answer, minutes apart, stalled rounds for 20, 40 and then 80 s.

**Cause.** An overdue upload doubles the time limit, and only a minute without uploads reset it. Rounds never leave one.

**Fix.** The limit falls back once no upload has been overdue or slow for 30 s.

**Tests.** `UploadSpeedTest`. Rounds now avoid a node that stalled, so the tester's script cannot hit it twice. On one node it gives 21 s three times, and 0.5.0 gives 22, 41 and 83 s.

**Wrong guesses.** Lowering the limit at each quick upload would let small files starve a large one on a slow link.

**Cost.** None that is known.
