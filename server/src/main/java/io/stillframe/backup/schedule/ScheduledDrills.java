package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.api.DrillReport;
import io.stillframe.backup.api.Policy;
import io.stillframe.backup.api.ScheduleCalls.Drilling;
import io.stillframe.backup.drill.Drill;
import io.stillframe.backup.drill.Sampling;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.tasks.Crew;
import io.stillframe.environment.Feature;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the schedules' drills, one at a time. A drill stays due until it has a report, so the next leader repeats one that was cut off. */
final class ScheduledDrills {
    private static final Logger LOG = LoggerFactory.getLogger(ScheduledDrills.class);

    /** Enough for a worker's nodes to warm up, and so for an estimate. */
    private static final long WORKER_SAMPLE_BYTES = 16L << 30;

    private static final Duration RETRY_AFTER = Duration.ofHours(1);
    private static final Duration RUN_MAX = Duration.ofDays(1);
    private static final Duration GRACE_MIN = Duration.ofMinutes(10);
    private static final Duration GRACE_MAX = Duration.ofHours(6);

    /**
     * One schedule's drills, under the options that it last had.
     *
     * @param failed the spans of a drill that failed. The next takes the same, or luck would clear the warning
     */
    record Row(
            String cron,
            long sampleBytes,
            long dueAt,
            long endedAt,
            @Nullable DrillReport last,
            @Nullable Sampling failed) {}

    private final Term term;
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final Crews crews;
    private final ContinuousSchedules continuous;
    private final MetaTable<Row> rows;
    private @Nullable LeaderDrillHost running;
    private long runningFrom;

    ScheduledDrills(
            Term term, JobCoordinator coordinator, ScheduleStore store, Crews crews, ContinuousSchedules continuous) {
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.crews = crews;
        this.continuous = continuous;
        rows = term.leader().table("drills.1", Row.class);
    }

    static void requireSensible(Term term, Policy policy, Policy before) {
        if (policy.drill() != null) {
            if (!term.cluster().has(Feature.DRILLS)) {
                throw Feature.DRILLS.refusal();
            }
            Timetable.next(policy.drill(), term.time());
        } else if (policy.drillSampleBytes() != 0 && policy.drillSampleBytes() != before.drillSampleBytes()) {
            throw new StillframeException(ErrorCode.ERR, "--drill-sample needs --drill, which says when to drill");
        }
        if (policy.drillSampleBytes() < 0) {
            throw new StillframeException(ErrorCode.ERR, "a drill's sample cannot be negative");
        }
    }

    void advance() {
        for (String key : List.copyOf(rows.rows().keySet())) {
            if (!hasDrills(Long.parseLong(key))) {
                term.leader().changes().delete(rows, key).commit();
            }
        }
        if (running != null && !hasDrills(running.schedule())) {
            running.stop();
        }
        // The one that has waited longest, or a frequent drill would keep the others from theirs.
        Schedule next = null;
        for (Schedule schedule : store.all()) {
            followOptions(schedule);
            if (isDue(schedule) && obstacle(schedule) == null && (next == null || dueAt(schedule) < dueAt(next))) {
                next = schedule;
            }
        }
        if (next != null && running == null) {
            start(next);
        }
    }

    @Nullable
    Drilling describe(Schedule schedule) {
        String cron = schedule.policy().drill();
        if (cron == null) {
            return null;
        }
        Row row = rowFor(schedule, cron);
        return new Drilling(
                schedule.paused() ? 0 : row.dueAt(),
                isRunning(schedule),
                isDue(schedule) ? Duration.ofNanos(term.time() - row.dueAt()).toSeconds() : 0,
                row.endedAt(),
                row.last());
    }

    /** The oldest moment that its running drill may have chosen. That has no hold in the collection until its restore begins. */
    long neededFrom(Schedule schedule) {
        return isRunning(schedule) ? runningFrom : Long.MAX_VALUE;
    }

    /** Each follows the schedule's name. */
    List<String> warnings(Schedule schedule) {
        List<String> warnings = new ArrayList<>();
        Row row = rowOf(schedule.id());
        if (row != null && row.last() != null && !row.last().passed()) {
            warnings.add("failed its drill of " + Timestamps.toInstant(row.endedAt()) + ": "
                    + row.last().error());
        }
        if (row != null && isDue(schedule) && term.time() - row.dueAt() > graceNanos(row)) {
            warnings.add("has an overdue drill, which was due at " + Timestamps.toInstant(row.dueAt()) + " and "
                    + (isRunning(schedule)
                            ? "is still running"
                            : "waits for " + Objects.requireNonNullElse(obstacle(schedule), "another schedule's")));
        }
        return warnings;
    }

    private static long graceNanos(Row row) {
        return Math.clamp(
                Timetable.next(row.cron(), row.dueAt()) - row.dueAt(), GRACE_MIN.toNanos(), GRACE_MAX.toNanos());
    }

    private void followOptions(Schedule schedule) {
        String cron = schedule.policy().drill();
        if (cron != null) {
            Row row = rowFor(schedule, cron);
            if (!row.equals(rowOf(schedule.id()))) {
                save(schedule.id(), row);
            }
        }
    }

    private Row rowFor(Schedule schedule, String cron) {
        Row row = rowOf(schedule.id());
        long sampleBytes = schedule.policy().drillSampleBytes();
        if (row == null) {
            return new Row(cron, sampleBytes, Timetable.next(cron, term.time()), 0, null, null);
        }
        boolean keepsTime = row.cron().equals(cron) || row.dueAt() <= term.time();
        return new Row(
                cron,
                sampleBytes,
                keepsTime ? row.dueAt() : Timetable.next(cron, term.time()),
                row.endedAt(),
                row.last(),
                row.sampleBytes() == sampleBytes ? row.failed() : null);
    }

    private @Nullable String obstacle(Schedule schedule) {
        long saved = continuous.lastSuccess(schedule);
        if (saved == 0) {
            return "the first backup";
        }
        if (saved < term.leader().gcThreshold()) {
            return "the next backup, since the cluster no longer has the history to compare the last one with";
        }
        return coordinator.ledger().isRepairing() ? "the end of `range repair`" : null;
    }

    private void start(Schedule schedule) {
        Crew crew = crews.of(schedule);
        boolean onWorker = crew.liveWorkers() > 0;
        Sampling failed = requireNonNull(rowOf(schedule.id())).failed();
        LeaderDrillHost host = new LeaderDrillHost(term, coordinator, crew, schedule.id());
        Drill drill = new Drill(host, failed != null && (onWorker || Trial.fitsANode(failed.bytes())) ? failed : null);
        running = host;
        runningFrom = continuous.lastSuccess(schedule);
        Futures.withTimeout(
                        term.cluster().loop(),
                        drill.run(
                                null,
                                runningFrom,
                                sampleBytes(schedule.policy(), onWorker),
                                term.random().nextLong()),
                        RUN_MAX,
                        "the drill")
                .exceptionally(failure -> DrillReport.failed(0, Drill.causeOf(failure)))
                .thenAccept(report -> {
                    boolean counts = !host.isStopped();
                    host.stop();
                    running = null;
                    if (counts) {
                        onEnd(schedule, report, drill.sampling());
                    }
                });
    }

    private static long sampleBytes(Policy policy, boolean onWorker) {
        long asked = policy.drillSampleBytes() == 0 ? WORKER_SAMPLE_BYTES : policy.drillSampleBytes();
        return onWorker ? asked : Math.min(asked, Trial.NODE_SAMPLE_BYTES);
    }

    private void onEnd(Schedule schedule, DrillReport report, @Nullable Sampling sampling) {
        Row row = rowOf(schedule.id());
        if (row == null) {
            return;
        }
        long now = term.time();
        long next = Timetable.next(row.cron(), now);
        if (report.passed()) {
            LOG.info("The drill of {} passed: {}", schedule, report);
        } else {
            LOG.error("The drill of {} failed: {}", schedule, report.error());
            next = Math.min(next, now + RETRY_AFTER.toNanos());
        }
        Sampling failed = report.passed() ? null : sampling == null ? row.failed() : sampling;
        save(schedule.id(), new Row(row.cron(), row.sampleBytes(), next, now, report, failed));
    }

    private boolean isDue(Schedule schedule) {
        return !schedule.paused() && dueAt(schedule) <= term.time();
    }

    private long dueAt(Schedule schedule) {
        Row row = rowOf(schedule.id());
        return row == null ? Long.MAX_VALUE : row.dueAt();
    }

    private boolean isRunning(Schedule schedule) {
        return running != null && running.schedule() == schedule.id();
    }

    private boolean hasDrills(long id) {
        Schedule schedule = store.find(id);
        return schedule != null && schedule.policy().drill() != null;
    }

    private @Nullable Row rowOf(long id) {
        return hasDrills(id) ? rows.get(Term.rowKey(id)) : null;
    }

    private void save(long id, Row row) {
        term.leader().changes().put(rows, Term.rowKey(id), row).commit();
    }
}
