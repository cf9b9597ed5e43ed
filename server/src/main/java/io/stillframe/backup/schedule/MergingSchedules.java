package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.merge.ChainProof;
import io.stillframe.backup.merge.SampleCollector;
import io.stillframe.meta.Changes;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges the fulls of the schedules that ask for it, has them proved, and says when a full must be exported after all. */
final class MergingSchedules {
    /** It doubles, so that fulls which fail, or cure nothing, are not exported back to back. */
    private static final Duration EXPORT_PAUSE_FIRST = Duration.ofMinutes(1);

    private static final Duration EXPORT_PAUSE_MAX = Duration.ofDays(1);

    /** What this term knows of one schedule. */
    private final class State {
        private final ChainProof proof;

        private long exportAtNanos = nowNanos();
        private long exportPauseNanos = EXPORT_PAUSE_FIRST.toNanos();

        State(Schedule schedule) {
            proof = new ChainProof(
                    term,
                    schedule.id(),
                    crews.of(schedule),
                    store.proofsOf(schedule.id()),
                    time -> continuous.isQuietSince(schedule.id(), time),
                    () -> pruning.request(schedule.id()));
        }
    }

    private final Term term;
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final Crews crews;
    private final CrewMerger merger;
    private final Pruning pruning;
    private final ContinuousSchedules continuous;
    private final SampleCollector collector;
    private final Map<Long, State> states = new TreeMap<>();

    MergingSchedules(
            Term term,
            JobCoordinator coordinator,
            ScheduleStore store,
            Crews crews,
            CrewMerger merger,
            Pruning pruning,
            ContinuousSchedules continuous) {
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.crews = crews;
        this.merger = merger;
        this.pruning = pruning;
        this.continuous = continuous;
        collector = new SampleCollector(term);
    }

    /** Whether the schedule's next full is to be merged, if it has a chain. */
    boolean mergesNext(Schedule schedule) {
        return schedule.merges() && !stateOf(schedule).proof.needsExportedFull();
    }

    /** Saves the schedule with its full now due. One that is due already, and has no job yet, stands for this one too. */
    void start(Schedule schedule, long dueAt) {
        DueMerge due = Objects.requireNonNullElse(store.mergeOf(schedule), new DueMerge(dueAt));
        store.putMerge(schedule.id(), due, store.put(schedule, term.leader().changes()))
                .commit();
    }

    Optional<Job> jobOf(long schedule) {
        return coordinator.unfinishedOf(schedule).stream()
                .filter(job -> job.kind() == JobKind.MERGE)
                .findFirst();
    }

    /** Whether a full should be exported now, and not only when the next is due. */
    boolean takeNeedForExport(Schedule schedule) {
        if (!schedule.merges() || schedule.paused()) {
            return false;
        }
        State state = stateOf(schedule);
        if (!state.proof.needsExportedFull()
                || !state.proof.hasLooked()
                || isExporting(schedule)
                || nowNanos() - state.exportAtNanos < 0) {
            return false;
        }
        state.exportAtNanos = nowNanos() + state.exportPauseNanos;
        state.exportPauseNanos = Math.min(2 * state.exportPauseNanos, EXPORT_PAUSE_MAX.toNanos());
        return true;
    }

    void onExported(Schedule schedule) {
        if (schedule.merges()) {
            stateOf(schedule).proof.lookSoon();
        }
    }

    /** Saves a schedule that has just been told to merge no more. A full that it owes is exported instead. */
    void stop(Schedule schedule) {
        boolean owesFull =
                store.mergeOf(schedule) != null || jobOf(schedule.id()).isPresent();
        State state = states.remove(schedule.id());
        if (state != null) {
            state.proof.close();
        }
        Changes changes = store.deleteMerge(schedule.id(), term.leader().changes());
        store.proofsOf(schedule.id()).forget(changes);
        store.put(owesFull ? schedule.with(JobKind.FULL, schedule.full().dueAt(term.time())) : schedule, changes)
                .commit();
    }

    void advance(Schedule schedule) {
        if (!schedule.merges()) {
            jobOf(schedule.id()).ifPresent(job -> coordinator.fail(job, "its schedule exports a full instead"));
            return;
        }
        State state = stateOf(schedule);
        long saved = store.reachOf(schedule).saved();
        if (!schedule.paused()) {
            state.proof.advance(saved);
        }
        DueMerge due = store.mergeOf(schedule);
        Job job = jobOf(schedule.id()).orElse(null);
        if (job != null && state.proof.needsExportedFull()) {
            coordinator.fail(job, "its schedule exports a full instead");
        } else if (job != null) {
            merger.follow(job, schedule.location());
        } else if (due != null && (state.proof.needsExportedFull() || isExporting(schedule))) {
            store.deleteMerge(schedule.id(), term.leader().changes()).commit();
        } else if (due != null && saved >= due.at()) {
            long moment = endOfIncrementalSince(schedule, due.at()).orElse(saved);
            if (moment <= saved) {
                createJob(schedule, moment);
            }
        }
    }

    /** Rounds reach it within seconds, long before it is complete. One that has yet to choose its end takes the merge's moment. */
    private OptionalLong endOfIncrementalSince(Schedule schedule, long time) {
        return coordinator.all().stream()
                .filter(job -> job.kind() == JobKind.INCREMENTAL
                        && job.order().schedule() == schedule.id()
                        && job.plan() instanceof BackupPlan
                        && (!job.hasEnded() || job.state() == JobState.COMPLETE))
                .mapToLong(Job::asOf)
                .filter(end -> end >= time)
                .max();
    }

    /** Adds to the commit that ends a merge job. */
    void onEnd(Job job, Changes changes) {
        merger.forget(job);
        changes.release(ScheduleStore.ownerForMerge(job.order().schedule()));
        Schedule schedule = store.find(job.order().schedule());
        if (schedule == null || !schedule.merges()) {
            return;
        }
        ChainProof proof = stateOf(schedule).proof;
        if (job.state() == JobState.COMPLETE) {
            store.put(
                    withFingerprintStarted(
                            schedule.madeUpFor(JobKind.FULL, job.startedAt()).withSuccess(job.asOf()), job.asOf()),
                    changes);
            proof.lookSoon();
            pruning.request(schedule.id());
            store.doubt(schedule.id());
        } else if (job.state() == JobState.CANCELLED) {
            store.put(
                    schedule.withMissed(JobKind.FULL, "job " + job.id() + " (merge) was cancelled", term.time()),
                    changes);
        } else if (!proof.needsExportedFull()) {
            proof.doubt("could not merge a full: " + job.error(), job.order().asOf());
        }
    }

    /** For all schedules together. */
    void advanceAll() {
        for (long id : List.copyOf(states.keySet())) {
            if (store.find(id) == null) {
                requireNonNull(states.remove(id)).proof.close();
            }
        }
        collector.collectIfDue(store.all().stream()
                .filter(schedule -> schedule.merges() && !schedule.paused())
                .map(schedule -> stateOf(schedule).proof)
                .toList());
    }

    /** Null unless the schedule merges. */
    ScheduleCalls.@Nullable Merging describe(Schedule schedule) {
        if (!schedule.merges()) {
            return null;
        }
        State state = stateOf(schedule);
        Double progress = jobOf(schedule.id())
                .map(coordinator::progressOf)
                .orElse(store.mergeOf(schedule) == null ? null : (Double) 0.0);
        return new ScheduleCalls.Merging(progress, crews.of(schedule).liveWorkers(), state.proof.unprovedSeconds());
    }

    List<String> warnings(Schedule schedule) {
        if (!schedule.merges()) {
            return List.of();
        }
        State state = stateOf(schedule);
        List<String> warnings = new ArrayList<>(state.proof.warnings());
        crews.of(schedule).troubles().forEach(trouble -> warnings.add("does without a worker: " + trouble));
        DueMerge due = store.mergeOf(schedule);
        if (due != null) {
            jobOf(schedule.id())
                    .ifPresent(job -> warnings.add("is late with the full that was due at "
                            + Timestamps.toInstant(due.at()) + ": job " + job.id() + " is still merging the last"));
        }
        return warnings.stream().map(warning -> schedule + " " + warning).toList();
    }

    /** A fingerprint is taken once the full is complete, and needs the history of its time. */
    private void createJob(Schedule schedule, long asOf) {
        Changes changes = store.deleteMerge(schedule.id(), term.leader().changes());
        long history = coordinator.times().historyFor(asOf);
        if (schedule.location().fingerprinted() && history >= term.leader().gcThreshold()) {
            changes.protect(new Protection(
                    ScheduleStore.ownerForMerge(schedule.id()),
                    history,
                    term.runningTime().after(asOf, term.leader().settings().get(Setting.HISTORY_MAX_HOLD))));
        }
        try {
            coordinator.create(
                    new Order(0, JobKind.MERGE, schedule.location(), asOf, false, Span.ALL, schedule.id()), changes);
        } catch (StillframeException refusal) {
            Schedule next =
                    schedule.withMissed(JobKind.FULL, "its merge was skipped: " + refusal.getMessage(), term.time());
            store.put(next, store.deleteMerge(schedule.id(), term.leader().changes()))
                    .commit();
        }
    }

    private Schedule withFingerprintStarted(Schedule schedule, long asOf) {
        try {
            if (schedule.location().fingerprinted()) {
                coordinator.create(
                        new Order(
                                0, JobKind.FINGERPRINT, schedule.location(), asOf, false, Span.ALL, Order.BY_OPERATOR),
                        term.leader().changes());
            }
            return schedule;
        } catch (StillframeException refusal) {
            return schedule.withMissed(
                    JobKind.FULL, "its merged full got no fingerprint: " + refusal.getMessage(), term.time());
        }
    }

    private boolean isExporting(Schedule schedule) {
        return coordinator.unfinishedOf(schedule.id()).stream().anyMatch(job -> job.kind() == JobKind.FULL);
    }

    private State stateOf(Schedule schedule) {
        return states.computeIfAbsent(schedule.id(), _ -> new State(schedule));
    }

    private long nowNanos() {
        return term.cluster().loop().nanoTime();
    }
}
