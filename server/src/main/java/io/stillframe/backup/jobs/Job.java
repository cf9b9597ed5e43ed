package io.stillframe.backup.jobs;

import io.stillframe.archive.format.Window;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RestoreMode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A job's row in the metadata group.
 *
 * @param name a backup's id in its collection
 * @param swept whether the files that its failed attempts left behind have been deleted
 */
public record Job(
        long id,
        String name,
        Order order,
        long startedAt,
        Phase phase,
        boolean paused,
        Plan plan,
        @Nullable Outcome outcome,
        boolean swept) {

    private static final Duration MANIFEST_PATIENCE = Duration.ofMinutes(1);

    public JobKind kind() {
        return order.kind();
    }

    public boolean hasEnded() {
        return phase == Phase.ENDED;
    }

    public JobState state() {
        if (hasEnded() && outcome != null) {
            return outcome.state();
        }
        return paused ? JobState.PAUSED : JobState.RUNNING;
    }

    public @Nullable String error() {
        return outcome == null ? null : outcome.error();
    }

    boolean succeeds() {
        return outcome != null && outcome.state() == JobState.COMPLETE;
    }

    /** Whether it is a backup whose export ended long ago, and that has yet to store its manifest. */
    boolean isStuckAtManifest(long now) {
        return kind().isBackup()
                && phase == Phase.FINISHING
                && outcome != null
                && now - outcome.at() > MANIFEST_PATIENCE.toNanos();
    }

    /** The timestamps at which a restore's span cannot be read: it may be half loaded, or was behind the gate. */
    @Nullable
    Window restoreWindow() {
        if (plan.fencedAfter() == 0 || plan.emptyAt() == Plan.NOT_LOADING) {
            return null;
        }
        long first = plan.fencedAfter() == Plan.BEHIND_GATE ? 0 : Math.max(plan.fencedAfter(), plan.emptyAt()) + 1;
        return new Window(first, plan.visibleAt() == 0 ? Long.MAX_VALUE : plan.visibleAt() - 1);
    }

    /** Whether it replaces keys while backups go on, which read those keys as they were before it. */
    boolean replacesBesideBackups() {
        return order.mode() == RestoreMode.REPLACE && !plan.holdsUpBackups();
    }

    Job in(Phase next) {
        return new Job(id, name, order, startedAt, next, false, plan, outcome, swept);
    }

    Job with(Plan newPlan) {
        return new Job(id, name, order, startedAt, phase, paused, newPlan, outcome, swept);
    }

    Job with(Outcome newOutcome) {
        return new Job(id, name, order, startedAt, phase, paused, plan, newOutcome, swept);
    }

    Job with(Order newOrder) {
        return new Job(id, name, newOrder, startedAt, phase, paused, plan, outcome, swept);
    }

    Job withKeyFile(String path) {
        return new Job(id, name, order.withKeyFile(path), startedAt, phase, paused, plan, outcome, swept);
    }

    Job withPaused(boolean pause) {
        return new Job(id, name, order, startedAt, phase, pause, plan, outcome, swept);
    }

    Job afterSweep() {
        return new Job(id, name, order, startedAt, phase, paused, plan, outcome, true);
    }
}
