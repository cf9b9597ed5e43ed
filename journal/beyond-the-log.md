# Reading beyond the end of a collection's log

**Problem.** A log cannot show that its own end is missing. A copy that took the log first, or a log that lost its last entries,
has manifests that no entry lists. So has a sound collection whose publisher is between its manifest and its entry, or died there.
The files are the same in all four cases. The options were reasoned through.

| Option | Why not, or why |
|---|---|
| Warn | A script still gets the older state |
| Refuse until `backup reindex` | A continuous backup is in that state for part of every round. Restores beside it would fail at random, and a source that died there would stop a promotion |
| Add the entry | The job may yet be rejected, as after a take-over, and readers may have no right to write |
| **Read such a backup, and build nothing on it** | Chosen. A manifest is stored only after its files were checked, so its state is exact whatever becomes of its job |

Restores, reads with `--from`, promotions, repairs, `backup verify` and `backup delete` look beyond the log, and `backup merge` refuses a newest moment that lies there. Incrementals and pruning do not look, nor does a
standby before its promotion. A barred id, or a manifest without its catalog, is passed over. If a later manifest is damaged or follows
a gap, the newest state is refused. If the job is discarded under a restore, that restore fails on a missing file.

The search lists the manifests whose ids are dated from two days before the log's newest backup on. It misses only a job that waited
for longer than that before it chose its time.
