package io.stillframe.backup.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.stillframe.archive.format.RunningRestore;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls.CutRestore;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.FingerprintPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.meta.Changes;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.RepairPort.Fate;
import io.stillframe.range.RepairPort.FenceSeen;
import io.stillframe.range.RepairPort.Founded;
import io.stillframe.range.RepairPort.Restore;
import io.stillframe.range.state.FenceToken;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a repair of ranges needs of the jobs, and does to them. */
public record JobsInRepair(JobCoordinator coordinator) {

    public Ledger ledger() {
        return coordinator.ledger();
    }

    public boolean isGated() {
        return ledger().isGated();
    }

    /**
     * Refuses unless it is clear whether the new ranges may serve. No backup runs behind the gate, so one of this cluster's
     * own shows that it had opened. Once its restore is given up, the gate stays shut.
     */
    public void requireKnownGate(long newestOwnBackup) {
        Optional<Job> last = coordinator.all().stream()
                .filter(job -> job.order().restoresAllKeys())
                .max(Comparator.comparingLong(Job::id));
        boolean givenUp = last.map(Job::outcome)
                .filter(outcome -> outcome.state() == JobState.CANCELLED || outcome.state() == JobState.FAILED)
                .isPresent();
        if (isGated() && newestOwnBackup == 0 && !givenUp) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "no remaining node has seen this cluster's restore end. If it did end, name a collection with this cluster's own backups with --from. Otherwise %s, and run `stillframe init --restore` again"
                            .formatted(last.filter(job -> job.phase().isSteerable() && !job.isIrrevocable())
                                    .map(job -> "run `stillframe job cancel " + job.id() + "`, repeat the repair")
                                    .orElse("start its nodes with empty directories")));
        }
    }

    public void noteRestored() {
        ledger().noteOpened();
    }

    /** The ids of the restores and imports from before the time that are paused. */
    public List<Long> pausedRestoresBefore(long time) {
        return coordinator.unfinished().stream()
                .filter(job -> job.kind().loadsKeys() && job.paused() && job.startedAt() < time)
                .map(Job::id)
                .toList();
    }

    /** A restore's checkpoints may count on rows that are lost. An online one can {@link #loadAgain}. */
    public void requireNoRestoreOf(List<Span> lost) {
        restoresOf(lost)
                .filter(job -> job.phase().isSteerable() && !job.isIrrevocable())
                .findFirst()
                .ifPresent(job -> {
                    throw new StillframeException(
                            ErrorCode.ERR,
                            "job %d is restoring some of the lost keys. Run `stillframe job cancel %d` first, and restore again after the repair"
                                    .formatted(job.id(), job.id()));
                });
    }

    /** The time of an online restore's rows, or 0 without one. */
    public long birth() {
        return online().map(job -> job.restore().visibleAt().orElseThrow()).orElse(0L);
    }

    /** Whether an online restore serves, and has yet to end. */
    public boolean isLoadingOnline() {
        return online().filter(job -> job.isServing() && !job.hasEnded()).isPresent();
    }

    /** Has the online restore go through the spans again, even if it has ended. Only the lost nodes may have got its rows. */
    public void loadAgain(List<Span> spans) {
        online().filter(Job::isServing).ifPresent(job -> coordinator.redo(job, spans));
    }

    private Optional<Job> online() {
        return coordinator.all().stream().filter(Job::isIrrevocable).findFirst();
    }

    /** The restores in the spans that write no more rows. */
    public List<Restore> fatesIn(List<Span> spans) {
        return coordinator.all().stream()
                .filter(job -> restores(job, spans) && !job.phase().isSteerable())
                .map(job -> new Restore(job.id(), job.order().span(), fateOf(job)))
                .toList();
    }

    private static Fate fateOf(Job job) {
        return switch (requireNonNull(job.outcome()).state()) {
            case COMPLETE -> Fate.COMPLETED;
            case FAILED, CANCELLED -> job.phase() == Phase.ERASING ? Fate.UNDOING : Fate.UNDONE;
            case UNKNOWN, RUNNING, PAUSED -> Fate.UNKNOWN;
        };
    }

    /** The restores that may lack rows in new ranges over the spans. A backup has none of a restore's rows until its end. */
    public List<CutRestore> cutIn(List<Span> spans, Founded founded, List<RunningRestore> saved) {
        SortedMap<Long, List<Span>> cut = founded.unsettled().stream()
                .collect(groupingBy(Restore::job, TreeMap::new, mapping(Restore::span, toList())));
        for (Job job : coordinator.all()) {
            keptRowsUntil(job)
                    .ifPresent(end -> cut.put(
                            job.id(),
                            end > founded.exactThrough() ? List.of(job.order().span()) : List.of()));
        }
        cut.put(
                CutRestore.UNKNOWN_JOB,
                saved.stream()
                        .filter(noted -> founded.fromBackup() && noted.window().contains(founded.exactThrough()))
                        .filter(noted -> ledger().isForgotten(noted))
                        .map(RunningRestore::span)
                        .toList());
        List<CutRestore> named = new ArrayList<>();
        cut.forEach((job, parts) -> parts.stream()
                .flatMap(part -> spans.stream().filter(part::overlaps).map(part::intersect))
                .forEach(keys -> named.add(new CutRestore(job, keys.start(), keys.end()))));
        return named;
    }

    /** A time after all rows of a restore that may have completed. */
    private static OptionalLong keptRowsUntil(Job job) {
        if (job.isOutcomeUnknown()) {
            return OptionalLong.of(requireNonNull(job.outcome()).at());
        }
        return job.succeeds() && job.plan() instanceof RestorePlan plan ? plan.visibleAt() : OptionalLong.empty();
    }

    /** Has the restores that are undoing their work start again, since the repair may bring back what they had undone. */
    public void restartUndoingIn(List<Span> spans) {
        restoresOf(spans)
                .filter(job -> job.phase() == Phase.ERASING)
                .toList()
                .forEach(job -> coordinator.save(job.in(Phase.ERASING)));
    }

    /**
     * Ends the restores that cannot be undone, since a survivor's log has shown that they had opened their keys. First gives
     * the fences that each may leave.
     */
    public void giveUpUndoing(List<FenceSeen> fences, long now, Consumer<List<FenceSeen>> left) {
        for (Job job : coordinator.unfinished()) {
            List<FenceSeen> own = new ArrayList<>(fences);
            own.removeIf(fence -> FenceToken.jobOf(fence.token()) != job.id());
            if (job.phase() == Phase.ERASING && !own.stream().allMatch(FenceSeen::stands)) {
                own.add(new FenceSeen(
                        FenceToken.ofUndoing(job.id()), job.order().span(), 0));
                left.accept(own);
                coordinator.save(RefoundedJobs.lostTrackOf(job, now));
            }
        }
    }

    /** The unfinished jobs that may have read writes which are lost, or that need history which is. */
    public List<Job> spoiltBy(long exactThrough, long historyFrom) {
        return coordinator.unfinished().stream()
                .filter(job -> job.plan() instanceof BackupPlan || job.plan() instanceof FingerprintPlan)
                .filter(job -> job.asOf() > exactThrough
                        || (job.plan() instanceof BackupPlan plan ? plan.oldest() : job.asOf()) < historyFrom)
                .toList();
    }

    /** Whether some backup or round on record has read a later time. */
    public boolean haveReadAfter(long time) {
        return coordinator.times().highestInUse() > time;
    }

    /** Fails the jobs that the window spoils, and adds it to the changes. See {@link Ledger.Loss}. */
    public Changes noteWindow(
            String key,
            long exactThrough,
            long until,
            long historyFrom,
            @Nullable List<String> crossedIn,
            boolean backupsAreForgotten,
            Changes changes) {
        spoiltBy(exactThrough, historyFrom)
                .forEach(job -> coordinator.giveUp(
                        job,
                        JobState.FAILED,
                        "`range repair` could not bring back the state that it was reading. Run it again"));
        return ledger().noteLoss(
                        key,
                        new Ledger.Loss(exactThrough, until, historyFrom, crossedIn, backupsAreForgotten),
                        changes);
    }

    private Stream<Job> restoresOf(List<Span> spans) {
        return coordinator.unfinished().stream().filter(job -> restores(job, spans));
    }

    private static boolean restores(Job job, List<Span> spans) {
        return job.plan() instanceof RestorePlan
                && spans.stream().anyMatch(job.order().span()::overlaps);
    }
}
