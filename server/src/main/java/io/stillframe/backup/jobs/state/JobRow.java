package io.stillframe.backup.jobs.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.archive.format.Kind;
import io.stillframe.backup.api.JobKind;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Job} as the metadata group stores it. Every release so far has this layout, with fewer fields, so stored jobs
 * resume and the previous release's coordinator can take any job over. Only here do numbers stand for states.
 */
record JobRow(
        long id,
        String name,
        Order order,
        long startedAt,
        Phase phase,
        boolean paused,
        Fields plan,
        @Nullable JobOutcome outcome,
        boolean swept) {
    /** In any field. In {@code asOf} it means that there is no plan yet. */
    private static final long UNSET = 0;

    /** In {@code fencedAfter}. */
    private static final long BEHIND_GATE = 1;

    /** In {@code emptyAt}. */
    private static final long HOLDS_UP_BACKUPS = 0;

    /** In {@code emptyAt}. */
    private static final long UNFENCED = Long.MAX_VALUE;

    /** Those of all kinds of plan. */
    record Fields(
            long from,
            long asOf,
            List<String> chain,
            long expectedBytes,
            long fencedAfter,
            long emptyAt,
            long visibleAt,
            @Nullable String source,
            @Nullable Baseline baseline,
            @Nullable Following following,
            @Nullable String collectionId,
            boolean mayLackKeys,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Rejoin rejoin,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean followsSuccessor) {}

    private record Times(long fencedAfter, long emptyAt) {}

    static JobRow of(Job job) {
        return new JobRow(
                job.id(),
                job.name(),
                job.order(),
                job.startedAt(),
                job.phase(),
                job.paused(),
                fieldsOf(job.plan()),
                job.outcome(),
                job.swept());
    }

    Job toJob() {
        return new Job(id, name, order, startedAt, phase, paused, toPlan(), outcome, swept);
    }

    private static Fields fieldsOf(Plan plan) {
        return switch (plan) {
            case Plan.Pending(Following following) -> withoutRestore(UNSET, UNSET, following, null, false);
            case FingerprintPlan(long asOf) -> withoutRestore(UNSET, asOf, Following.START, null, false);
            case BackupPlan backup ->
                withoutRestore(
                        backup.shownFrom(),
                        backup.asOf(),
                        Following.START,
                        backup.collectionId(),
                        backup.mayLackKeys());
            case MergingPlan(long asOf, long bytes) ->
                new Fields(
                        UNSET, asOf, List.of(), bytes, UNSET, UNSET, UNSET, null, null, null, null, false, null, false);
            case RestorePlan restore -> fieldsOfRestore(restore);
        };
    }

    private static Fields withoutRestore(
            long from, long asOf, Following following, @Nullable String collectionId, boolean mayLackKeys) {
        return new Fields(
                from,
                asOf,
                List.of(),
                UNSET,
                UNSET,
                UNSET,
                UNSET,
                null,
                null,
                stored(following),
                collectionId,
                mayLackKeys,
                null,
                false);
    }

    private static Fields fieldsOfRestore(RestorePlan restore) {
        Times times = switch (restore.closure()) {
            case SpanClosing.BehindGate() -> new Times(BEHIND_GATE, HOLDS_UP_BACKUPS);
            case SpanClosing.HoldingUpBackups(long checkedAt) -> new Times(checkedAt, HOLDS_UP_BACKUPS);
            case SpanClosing.Unfenced(long checkedAt) -> new Times(checkedAt, UNFENCED);
            case SpanClosing.BesideBackups(long checkedAt, long fencedAt) -> new Times(checkedAt, fencedAt);
        };
        RestorePlan.Source source = restore.source();
        return new Fields(
                UNSET,
                restore.asOf(),
                source.chain(),
                restore.expectedBytes(),
                times.fencedAfter(),
                times.emptyAt(),
                restore.visibleAt().orElse(UNSET),
                source.cluster(),
                restore.baseline(),
                stored(restore.following()),
                source.collectionId(),
                source.mayLackKeys(),
                restore.rejoin(),
                source.isSuccessor());
    }

    private static @Nullable Following stored(Following following) {
        return following.equals(Following.START) ? null : following;
    }

    private Plan toPlan() {
        Following following = plan.following() == null ? Following.START : plan.following();
        if (plan.asOf() == UNSET) {
            return new Plan.Pending(following);
        }
        return switch (order.kind()) {
            case MERGE -> new MergingPlan(plan.asOf(), plan.expectedBytes());
            case FINGERPRINT -> new FingerprintPlan(plan.asOf());
            case FULL, INCREMENTAL -> toBackupPlan();
            case RESTORE, IMPORT ->
                new RestorePlan(
                        new RestorePlan.Source(
                                plan.chain(),
                                plan.source(),
                                plan.collectionId(),
                                plan.mayLackKeys(),
                                plan.followsSuccessor()),
                        plan.asOf(),
                        toClosure(),
                        plan.expectedBytes(),
                        plan.baseline(),
                        plan.visibleAt() == UNSET ? OptionalLong.empty() : OptionalLong.of(plan.visibleAt()),
                        following,
                        plan.rejoin());
        };
    }

    /** The history of a young cluster really starts at 0, so only the order tells that from none. */
    private BackupPlan toBackupPlan() {
        Kind full = order.withHistory() || plan.from() != UNSET ? Kind.FULL_WITH_HISTORY : Kind.FULL;
        Kind kind = order.kind() == JobKind.INCREMENTAL ? Kind.INCREMENTAL : full;
        long oldest = kind == Kind.FULL ? plan.asOf() : plan.from();
        return new BackupPlan(kind, oldest, plan.asOf(), plan.collectionId(), plan.mayLackKeys());
    }

    private SpanClosing toClosure() {
        if (plan.fencedAfter() == BEHIND_GATE) {
            return new SpanClosing.BehindGate();
        }
        if (plan.emptyAt() == HOLDS_UP_BACKUPS) {
            return new SpanClosing.HoldingUpBackups(plan.fencedAfter());
        }
        return plan.emptyAt() == UNFENCED
                ? new SpanClosing.Unfenced(plan.fencedAfter())
                : new SpanClosing.BesideBackups(plan.fencedAfter(), plan.emptyAt());
    }
}
