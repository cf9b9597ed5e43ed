package io.stillframe.backup.jobs.load;

import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.Protections;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.SpanClosing;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Change feeds wait at the keys that a restore or an import has closed. So a long one holds their history, until about one
 * retention after its end. The job does not need that itself: it lets go, and carries on, where a backup would fail.
 */
record HistoryForFeeds(Term term, JobStore store, Protections protections) {
    private static final String OWNER = "feeds behind job ";
    private static final Duration TICK = Duration.ofMillis(500);
    private static final int RENEWALS_PER_RETENTION = 4;

    void start() {
        term.repeatWithTime(TICK, this::tick);
    }

    private void tick() {
        Duration retention = term.leader().settings().get(Setting.HISTORY_RETENTION);
        Map<String, Protection> held = new TreeMap<>();
        term.leader().protections().forEach(protection -> held.put(protection.owner(), protection));
        for (Job job : store.unfinished().stream().filter(this::mayHold).toList()) {
            Protection earlier = held.get(OWNER + job.id());
            long oldest = earlier == null ? term.leader().gcThreshold() : earlier.timestamp();
            long renewedAt = earlier == null ? job.startedAt() : earlier.retainedFrom();
            if (term.time() - renewedAt >= retention.toNanos() / RENEWALS_PER_RETENTION
                    && oldest <= job.restore().baselineAt()
                    && protections.diskObjection(oldest) == null) {
                term.leader()
                        .changes()
                        .protect(Protection.forOneRetention(OWNER + job.id(), oldest, term.time(), retention))
                        .commit();
            }
        }
    }

    /** No feed outlasts a standby, or the restore that a cluster is formed by. */
    private boolean mayHold(Job job) {
        return job.plan() instanceof RestorePlan plan
                && plan.baseline() != null
                && !(plan.closure() instanceof SpanClosing.BehindGate)
                && !job.order().mode().follows()
                && job.order().mode() != RestoreMode.DRY_RUN
                && !term.runningTime()
                        .isOlder(job.startedAt(), term.leader().settings().get(Setting.HISTORY_MAX_HOLD));
    }
}
