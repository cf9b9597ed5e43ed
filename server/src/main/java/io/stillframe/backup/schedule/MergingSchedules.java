package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.jobs.Coordinator;
import io.stillframe.backup.jobs.Order;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.merge.ChainProof;
import io.stillframe.backup.merge.MergeAttempt;
import io.stillframe.backup.merge.SampleCollector;
import io.stillframe.backup.work.Trouble;
import io.stillframe.meta.Changes;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges the fulls of the schedules that ask for it, has them proved, and says when a full must be exported after all. */
final class MergingSchedules {
    private static final Logger LOG = LoggerFactory.getLogger(MergingSchedules.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);
    /** One refusal may come of a deletion, a newer full or a change of key meanwhile, which a new plan gets past. */
    private static final int REFUSALS_MAX = 3;
    /** It doubles, so that fulls which fail, or cure nothing, are not exported back to back. */
    private static final Duration EXPORT_PAUSE_FIRST = Duration.ofMinutes(1);

    private static final Duration EXPORT_PAUSE_MAX = Duration.ofDays(1);

    /** What this term knows of one schedule. */
    private final class State {
        private final ChainProof proof;
        private @Nullable MergeAttempt attempt;
        private @Nullable String trouble;
        private int refusals;
        private long retryAtNanos = nowNanos();
        private long exportAtNanos = nowNanos();
        private long exportPauseNanos = EXPORT_PAUSE_FIRST.toNanos();

        State(Schedule schedule) {
            proof = new ChainProof(
                    term,
                    schedule.id(),
                    crews.of(schedule),
                    store.proofsOf(schedule.id()),
                    () -> pruning.request(schedule.id()));
        }
    }

    private final Term term;
    private final Coordinator coordinator;
    private final ScheduleStore store;
    private final Crews crews;
    private final Pruning pruning;
    private final SampleCollector collector;
    private final Map<Long, State> states = new TreeMap<>();

    MergingSchedules(Term term, Coordinator coordinator, ScheduleStore store, Crews crews, Pruning pruning) {
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.crews = crews;
        this.pruning = pruning;
        collector = new SampleCollector(term);
    }

    /** Whether the schedule's next full is to be merged, if it has a chain. */
    boolean mergesNext(Schedule schedule) {
        return schedule.merges() && !stateOf(schedule).proof.needsExportedFull();
    }

    /** Saves the schedule with its full now due. One that still waits for its moment to be saved stands for this one too. */
    void start(Schedule schedule, long dueAt, String skipped) {
        DueMerge earlier = store.mergeOf(schedule);
        if (earlier == null) {
            store.putMerge(
                            schedule.id(),
                            new DueMerge(dueAt, 0),
                            store.put(schedule, term.leader().changes()))
                    .commit();
        } else {
            store.save(
                    earlier.asOf() == 0
                            ? schedule
                            : schedule.withMissed(JobKind.FULL, skipped + "the last merge has not ended", term.time()));
        }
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

    void advance(Schedule schedule) {
        if (!schedule.merges()) {
            return;
        }
        State state = stateOf(schedule);
        long saved = store.reachOf(schedule).saved();
        if (!schedule.paused()) {
            state.proof.advance(saved);
        }
        DueMerge due = store.mergeOf(schedule);
        if (due == null) {
            return;
        }
        if (state.proof.needsExportedFull() || (due.asOf() == 0 && isExporting(schedule))) {
            giveUp(state);
            store.endMerge(schedule.id(), term.leader().changes()).commit();
        } else if (due.asOf() == 0) {
            fixTime(schedule, due, saved);
        } else if (state.attempt != null && !state.attempt.location().equals(schedule.location())) {
            state.attempt.stop();
        } else if (state.attempt == null && nowNanos() - state.retryAtNanos >= 0) {
            MergeAttempt attempt = new MergeAttempt(term, crews.of(schedule), due.asOf());
            state.attempt = attempt;
            attempt.start().whenComplete((_, failure) -> {
                Schedule current = store.find(schedule.id());
                if (state.attempt == attempt
                        && current != null
                        && !term.leader().ended().isDone()) {
                    onEnd(current, due, failure);
                }
            });
        }
    }

    /** For all schedules together. */
    void advanceAll() {
        for (long id : List.copyOf(states.keySet())) {
            if (store.find(id) == null) {
                State dropped = requireNonNull(states.remove(id));
                dropped.proof.close();
                giveUp(dropped);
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
        Double progress = store.mergeOf(schedule) == null
                ? null
                : (Double) (state.attempt == null ? 0 : state.attempt.progress());
        return new ScheduleCalls.Merging(progress, crews.of(schedule).liveWorkers(), state.proof.unprovedSeconds());
    }

    List<String> warnings(Schedule schedule) {
        if (!schedule.merges()) {
            return List.of();
        }
        State state = stateOf(schedule);
        List<String> warnings = new ArrayList<>(state.proof.warnings());
        crews.of(schedule).troubles().forEach(trouble -> warnings.add("does without a worker: " + trouble));
        if (state.trouble != null) {
            warnings.add("cannot go on with its merge: " + state.trouble);
        }
        DueMerge due = store.mergeOf(schedule);
        long deadlineNanos = schedule.location().pace().deadlineNanos();
        if (due != null && due.asOf() > 0 && deadlineNanos > 0 && term.time() - due.asOf() > deadlineNanos) {
            warnings.add("has missed the deadline of its merge");
        }
        return warnings.stream().map(warning -> schedule + " " + warning).toList();
    }

    /** A fingerprint is taken once the full is complete, and needs the history of its time. */
    private void fixTime(Schedule schedule, DueMerge due, long saved) {
        if (saved < due.at()) {
            return;
        }
        Changes changes = store.putMerge(
                schedule.id(), new DueMerge(due.at(), saved), term.leader().changes());
        long history = coordinator.times().historyFor(saved);
        if (schedule.location().fingerprinted() && history >= term.leader().gcThreshold()) {
            changes.protect(new Protection(
                    ScheduleStore.ownerForMerge(schedule.id()),
                    history,
                    saved
                            + term.leader()
                                    .settings()
                                    .get(Setting.HISTORY_MAX_HOLD)
                                    .toNanos()));
        }
        changes.commit();
    }

    private void onEnd(Schedule schedule, DueMerge due, @Nullable Throwable failure) {
        State state = stateOf(schedule);
        Trouble why = failure == null ? null : Trouble.of(failure);
        state.refusals = why != null && why.fatal() ? state.refusals + 1 : 0;
        if (why != null && state.refusals >= REFUSALS_MAX) {
            state.proof.doubt("could not merge a full: " + why.reason(), due.asOf());
            giveUp(state);
            return;
        }
        state.attempt = null;
        state.trouble = why == null || Futures.unwrap(requireNonNull(failure)) instanceof CancellationException
                ? null
                : why.reason();
        if (why != null) {
            state.retryAtNanos = nowNanos() + RETRY_PAUSE.toNanos();
            store.doubt(schedule.id());
            return;
        }
        LOG.info("Schedule {} has merged its full as of {}", schedule.id(), Timestamps.format(due.asOf()));
        Schedule next = withFingerprintStarted(
                schedule.madeUpFor(JobKind.FULL, due.asOf()).withSuccess(due.asOf()), due.asOf());
        store.put(next, store.endMerge(schedule.id(), term.leader().changes())).commit();
        state.proof.lookSoon();
        pruning.request(schedule.id());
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

    private static void giveUp(State state) {
        MergeAttempt attempt = state.attempt;
        state.attempt = null;
        state.trouble = null;
        state.refusals = 0;
        if (attempt != null) {
            attempt.abandon();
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
