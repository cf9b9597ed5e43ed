package io.stillframe.backup.jobs.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.work.Location;
import io.stillframe.runtime.Invariants;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job, which the metadata group stores as a {@link JobRow}.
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
        @Nullable JobOutcome outcome,
        boolean swept) {

    private static final Duration MANIFEST_PATIENCE = Duration.ofMinutes(1);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Job fromRow(JobRow row) {
        return row.toJob();
    }

    @JsonValue
    JobRow toRow() {
        return JobRow.of(this);
    }

    /** A part of the name of each of the cluster's jobs, and so of their backups and holds. */
    public static String tagOf(String clusterId) {
        return JobStore.tagOf(clusterId);
    }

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

    /** Only for a backup that has got past preparing. */
    public BackupPlan backup() {
        return planAs(BackupPlan.class);
    }

    /** Only for a restore that has got past preparing. */
    public RestorePlan restore() {
        return planAs(RestorePlan.class);
    }

    /** Only for a job that has got past preparing. */
    public long asOf() {
        return planAs(Plan.Settled.class).asOf();
    }

    /** The ids of the backups that it has chosen to restore, if any. */
    public List<String> chain() {
        return plan instanceof RestorePlan restore ? restore.source().chain() : List.of();
    }

    /** Whose backups it has chosen to restore, if that is known. */
    public @Nullable String sourceCluster() {
        return plan instanceof RestorePlan restore ? restore.source().cluster() : null;
    }

    /** A restore's collection, which must still be the one in which it began. */
    public Location expectedCollection() {
        String collectionId = restore().source().collectionId();
        return collectionId == null ? order.collection() : order.collection().withId(collectionId);
    }

    /** Only for a restore, which may still be preparing. */
    public Following following() {
        return plan instanceof Plan.Pending pending
                ? pending.following()
                : restore().following();
    }

    public boolean holdsUpBackups() {
        return plan instanceof RestorePlan restore && restore.closure().holdsUpBackups();
    }

    public boolean succeeds() {
        return outcome != null && outcome.state() == JobState.COMPLETE;
    }

    /** Whether it is an online restore that has fixed its cluster's birth. Clients may write from then on, so nothing ends it early. */
    public boolean isIrrevocable() {
        return order.mode() == RestoreMode.ONLINE
                && plan instanceof RestorePlan restore
                && restore.visibleAt().isPresent();
    }

    /** Whether it has also opened every range. */
    public boolean isServing() {
        return isIrrevocable() && phase != Phase.FENCING;
    }

    /** Whether it is an unfinished restore that keeps clients from all keys. */
    public boolean closesAllKeys() {
        return !hasEnded() && order.restoresAllKeys() && !isServing();
    }

    /** Whether a lasting error ends it. */
    public boolean mayFail() {
        return phase.mayFail() && !isIrrevocable();
    }

    public boolean isOutcomeUnknown() {
        return outcome != null && outcome.state() == JobState.UNKNOWN;
    }

    /** Whether it is a backup whose export ended long ago, and that has yet to store its manifest. */
    public boolean isStuckAtManifest(long now) {
        return kind().isBackup()
                && phase == Phase.FINISHING
                && outcome != null
                && now - outcome.at() > MANIFEST_PATIENCE.toNanos();
    }

    /** See {@link RestorePlan#closedWindow}. */
    public @Nullable Window restoreWindow() {
        return plan instanceof RestorePlan restore ? restore.closedWindow() : null;
    }

    /** Whether it replaces keys while backups go on, which read those keys as they were before it. */
    public boolean replacesBesideBackups() {
        return order.mode() == RestoreMode.REPLACE && !holdsUpBackups();
    }

    public Job in(Phase next) {
        return new Job(id, name, order, startedAt, next, false, plan, outcome, swept);
    }

    public Job backAtWork() {
        return new Job(id, name, order, startedAt, Phase.WORKING, paused, plan, null, false);
    }

    public Job named(String newName) {
        return new Job(id, newName, order, startedAt, phase, paused, plan, outcome, swept);
    }

    public Job with(Plan newPlan) {
        return new Job(id, name, order, startedAt, phase, paused, newPlan, outcome, swept);
    }

    public Job with(Following next) {
        return with(
                plan instanceof Plan.Pending
                        ? new Plan.Pending(next)
                        : restore().with(next));
    }

    public Job with(JobOutcome newOutcome) {
        return new Job(id, name, order, startedAt, phase, paused, plan, newOutcome, swept);
    }

    public Job with(Order newOrder) {
        return new Job(id, name, newOrder, startedAt, phase, paused, plan, outcome, swept);
    }

    public Job withKeyFile(String path) {
        return new Job(id, name, order.withKeyFile(path), startedAt, phase, paused, plan, outcome, swept);
    }

    public Job withPaused(boolean pause) {
        return new Job(id, name, order, startedAt, phase, pause, plan, outcome, swept);
    }

    public Job afterSweep() {
        return new Job(id, name, order, startedAt, phase, paused, plan, outcome, true);
    }

    public RuntimeException hasNoSuchStep() {
        return Invariants.broken("job " + id + " takes no step while " + phase);
    }

    private <T extends Plan> T planAs(Class<T> type) {
        if (!type.isInstance(plan)) {
            throw Invariants.broken("job " + id + " has no " + type.getSimpleName() + " while " + phase);
        }
        return type.cast(plan);
    }
}
