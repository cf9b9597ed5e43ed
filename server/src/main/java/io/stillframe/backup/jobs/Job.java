package io.stillframe.backup.jobs;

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
        @Nullable Outcome outcome,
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
    RestorePlan restore() {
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
    @Nullable
    String sourceCluster() {
        return plan instanceof RestorePlan restore ? restore.source().cluster() : null;
    }

    /** A restore's collection, which must still be the one in which it began. */
    Location expectedCollection() {
        String collectionId = restore().source().collectionId();
        return collectionId == null ? order.collection() : order.collection().withId(collectionId);
    }

    /** Only for a restore, which may still be preparing. */
    Following following() {
        return plan instanceof Plan.Pending pending
                ? pending.following()
                : restore().following();
    }

    boolean holdsUpBackups() {
        return plan instanceof RestorePlan restore && restore.closure().holdsUpBackups();
    }

    boolean succeeds() {
        return outcome != null && outcome.state() == JobState.COMPLETE;
    }

    /** Whether it is an online restore that has fixed its cluster's birth. Clients may write from then on, so nothing ends it early. */
    boolean isIrrevocable() {
        return order.mode() == RestoreMode.ONLINE
                && plan instanceof RestorePlan restore
                && restore.visibleAt().isPresent();
    }

    /** Whether it has also opened every range. */
    public boolean isServing() {
        return isIrrevocable() && phase != Phase.FENCING;
    }

    /** Whether it is an unfinished restore that keeps clients from all keys. */
    boolean closesAllKeys() {
        return !hasEnded() && order.restoresAllKeys() && !isServing();
    }

    /** Whether a lasting error ends it. */
    boolean mayFail() {
        return phase.mayFail() && !isIrrevocable();
    }

    boolean isOutcomeUnknown() {
        return outcome != null && outcome.state() == JobState.UNKNOWN;
    }

    /** Whether it is a backup whose export ended long ago, and that has yet to store its manifest. */
    boolean isStuckAtManifest(long now) {
        return kind().isBackup()
                && phase == Phase.FINISHING
                && outcome != null
                && now - outcome.at() > MANIFEST_PATIENCE.toNanos();
    }

    /** See {@link RestorePlan#closedWindow}. */
    @Nullable
    Window restoreWindow() {
        return plan instanceof RestorePlan restore ? restore.closedWindow() : null;
    }

    /** Whether it replaces keys while backups go on, which read those keys as they were before it. */
    boolean replacesBesideBackups() {
        return order.mode() == RestoreMode.REPLACE && !holdsUpBackups();
    }

    Job in(Phase next) {
        return new Job(id, name, order, startedAt, next, false, plan, outcome, swept);
    }

    Job named(String newName) {
        return new Job(id, newName, order, startedAt, phase, paused, plan, outcome, swept);
    }

    Job with(Plan newPlan) {
        return new Job(id, name, order, startedAt, phase, paused, newPlan, outcome, swept);
    }

    Job with(Following next) {
        return with(
                plan instanceof Plan.Pending
                        ? new Plan.Pending(next)
                        : restore().with(next));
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

    RuntimeException hasNoSuchStep() {
        return Invariants.broken("job " + id + " takes no step while " + phase);
    }

    private <T extends Plan> T planAs(Class<T> type) {
        if (!type.isInstance(plan)) {
            throw Invariants.broken("job " + id + " has no " + type.getSimpleName() + " while " + phase);
        }
        return type.cast(plan);
    }
}
