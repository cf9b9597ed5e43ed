# After a slow comparison, `status` named no wrong key

**Found by** one `collection` seed.

**How it showed.** A schedule found that its backups differed from the cluster, and exported a full. But it named only a span, and not the key.

**Cause.** If a sample's history has gone, the key is looked for at the newest saved moment, whose history the schedule holds. That
moment was noted when the comparison began. When the verdict came, later rounds had moved the hold, and a retention of 5 s had passed it.

**Fix.** Each search uses the newest saved moment of its own time. A search that outlasts that moment's history too can still end with only the span.

**Test.** `SlowComparisonTest`.
