package io.stillframe.backup.jobs;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.api.KeyChanges;
import io.stillframe.backup.work.Totals;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import java.util.OptionalLong;

/** All that a restore or an import has written, while its keys are still closed and backups go on without them. */
public final class LoadedRows {
    private static final int USUAL_KEY_BYTES = 64;

    private final JobStore store;
    private final Job job;
    private final PhaseRun run;
    private final long at;

    LoadedRows(JobStore store, Job job, PhaseRun run, long at) {
        this.store = store;
        this.job = job;
        this.run = run;
        this.at = at;
    }

    public long job() {
        return job.id();
    }

    public Span span() {
        return job.order().span();
    }

    /** A time after the last write. */
    public long at() {
        return at;
    }

    /** An estimate. A replacement also counts the rows that it has left as they were. */
    public long bytes() {
        Totals totals = requireNonNull(job.outcome()).totals();
        KeyChanges changes = totals.changes();
        return totals.logicalBytes() + (changes == null ? 0 : changes.deleted() * USUAL_KEY_BYTES);
    }

    /** What the incremental in which the keys open must hold of the time up to {@link #at}. See {@link Portion}. */
    public Selection selection() {
        return job.replacesBesideBackups()
                ? Selection.changes(requireNonNull(job.restoreWindow()).first() - 1, at)
                : Selection.stateAt(at);
    }

    /** The time from which the rows count, once that is fixed. */
    public OptionalLong visibleAt() {
        Job now = store.find(job.id());
        return now != null && now.succeeds() ? now.restore().visibleAt() : OptionalLong.empty();
    }

    /** Whether the job was paused or given up instead. */
    public boolean areWithdrawn() {
        return run.isStopped() && visibleAt().isEmpty();
    }
}
