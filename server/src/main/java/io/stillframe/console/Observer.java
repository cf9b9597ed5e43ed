package io.stillframe.console;

import io.stillframe.audit.Mismatches;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.console.ConsoleCalls.Backups;
import io.stillframe.console.ConsoleCalls.Figures;
import io.stillframe.console.ConsoleCalls.GetFigures;
import io.stillframe.console.ConsoleCalls.GetOverview;
import io.stillframe.console.ConsoleCalls.JobCount;
import io.stillframe.console.ConsoleCalls.LatencySample;
import io.stillframe.console.ConsoleCalls.Overview;
import io.stillframe.console.ConsoleCalls.ScheduleFigures;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Summarises the cluster during one term as the metadata leader, on the jobs' loop. */
final class Observer {
    private static final Duration SAMPLE_PERIOD = Duration.ofSeconds(2);
    private static final int SAMPLES_MAX = 450;
    private static final int ENDED_JOBS_SHOWN = 12;

    private final Cluster cluster;
    private final MetaLeader leader;
    private final LongSupplier wallNanos;
    private final Deque<LatencySample> latency = new ArrayDeque<>();
    private final Recent<State> state;

    private record State(
            Admin.Status status,
            List<JobInfo> jobs,
            List<ScheduleInfo> schedules,
            boolean backupsStopped,
            @Nullable JobState standby) {}

    private Observer(Cluster cluster, MetaLeader leader, LongSupplier wallNanos) {
        this.cluster = cluster;
        this.leader = leader;
        this.wallNanos = wallNanos;
        this.state = new Recent<>(cluster.loop(), this::readState);
    }

    static void start(Cluster cluster, MetaLeader leader, LongSupplier wallNanos) {
        Observer observer = new Observer(cluster, leader, wallNanos);
        Recent<Overview> overview =
                new Recent<>(cluster.loop(), () -> observer.state.get().thenCompose(observer::overview));
        leader.repeat(SAMPLE_PERIOD, observer::sampleLatency);
        leader.handle(GetOverview.class, _ -> overview.get());
        leader.handle(GetFigures.class, call -> observer.readFigures(call.node()));
    }

    private void sampleLatency() {
        List<NodeStatus> live = leader.nodes().stream().filter(NodeStatus::live).toList();
        long[] p99s =
                live.stream().mapToLong(NodeStatus::writeP99Micros).sorted().toArray();
        if (p99s.length == 0) {
            return;
        }
        if (latency.size() == SAMPLES_MAX) {
            latency.removeFirst();
        }
        boolean exporting = live.stream()
                .anyMatch(node -> node.exports().running() + node.exports().queued() > 0);
        latency.addLast(new LatencySample(nowMillis(), p99s[p99s.length - 1], p99s[p99s.length / 2], exporting));
    }

    private CompletableFuture<State> readState() {
        return cluster.callLeader(new Admin.GetStatus())
                .thenCompose(status -> cluster.callLeader(new JobCalls.ListJobs())
                        .thenCombine(
                                cluster.callLeader(new ScheduleCalls.ListSchedules()),
                                (jobs, schedules) -> new State(
                                        status,
                                        jobs.jobs(),
                                        schedules.schedules(),
                                        schedules.stopped() != null,
                                        schedules.standby())));
    }

    private CompletableFuture<Overview> overview(State now) {
        List<JobInfo> newestFirst = now.jobs().reversed();
        List<JobInfo> jobs = Stream.concat(
                        newestFirst.stream().filter(job -> !job.state().isFinal()),
                        newestFirst.stream()
                                .filter(job -> job.state().isFinal())
                                .limit(ENDED_JOBS_SHOWN))
                .toList();
        Long mapped = jobs.stream()
                .filter(job ->
                        !job.state().isFinal() && job.kind() != JobKind.FINGERPRINT && job.kind() != JobKind.MERGE)
                .map(JobInfo::job)
                .min(Comparator.naturalOrder())
                .orElse(null);
        CompletableFuture<List<Span>> done = mapped == null
                ? CompletableFuture.completedFuture(List.of())
                : cluster.callLeader(new JobCalls.ShowCoverage(mapped)).thenApply(JobCalls.Coverage::done);
        return listRanges(Key.EMPTY, new ArrayList<>())
                .thenCombine(
                        done,
                        (ranges, spans) -> new Overview(
                                nowMillis(),
                                now.status(),
                                leader.settings().get(Setting.EXPORT_SLOTS),
                                Keyspace.fold(ranges, spans),
                                List.copyOf(latency),
                                new Backups(jobs, now.schedules(), mapped)));
    }

    private CompletableFuture<List<Admin.RangeInfo>> listRanges(Key from, List<Admin.RangeInfo> before) {
        return cluster.callLeader(new Admin.ListRanges(from)).thenCompose(page -> {
            before.addAll(page.ranges());
            return page.next() == null ? CompletableFuture.completedFuture(before) : listRanges(page.next(), before);
        });
    }

    private CompletableFuture<Figures> readFigures(int node) {
        return state.get()
                .thenCombine(
                        cluster.callLeader(new Mismatches.ListMismatches()),
                        (now, found) -> figures(now, node, found.mismatches().size()));
    }

    private Figures figures(State now, int node, int mismatches) {
        Admin.Status status = now.status();
        long nowNanos = wallNanos.getAsLong();
        long oldestHeld =
                status.protections().stream().mapToLong(Protection::timestamp).reduce(nowNanos, Math::min);
        return new Figures(
                status.nodes().stream().filter(n -> n.id() == node).findAny().orElse(null),
                leader.settings().get(Setting.EXPORT_SLOTS),
                status.nodes().size(),
                (int) status.nodes().stream().filter(NodeStatus::live).count(),
                status.ranges(),
                status.underReplicatedRanges(),
                status.unavailableRanges(),
                mismatches,
                (nowNanos - oldestHeld) / 1e9,
                Stream.of(JobState.values()).map(s -> count(now.jobs(), s)).toList(),
                now.schedules().stream().map(Observer::figuresOf).toList(),
                now.backupsStopped(),
                now.jobs().stream()
                        .map(JobInfo::lagSeconds)
                        .filter(Objects::nonNull)
                        .max(Comparator.naturalOrder())
                        .orElse(0.0),
                now.jobs().stream().anyMatch(JobInfo::needsKey),
                now.standby() != null
                        && !now.standby().isFinal()
                        && now.jobs().stream().allMatch(job -> job.lagSeconds() == null),
                now.standby() == JobState.FAILED,
                now.jobs().stream()
                        .filter(job -> job.kind().isBackup() && job.state() == JobState.COMPLETE)
                        .mapToLong(JobInfo::asOf)
                        .reduce(0, Math::max));
    }

    /** Before its first backup, a continuous schedule lags by all of its life. */
    private static ScheduleFigures figuresOf(ScheduleInfo schedule) {
        boolean awaitsFirst = schedule.continuous() && schedule.lagSeconds() == null;
        return new ScheduleFigures(
                schedule.schedule(),
                schedule.lastSuccess(),
                schedule.missed() != null,
                awaitsFirst ? (Double) schedule.overdueSeconds() : schedule.lagSeconds(),
                schedule.merge(),
                ConsoleCalls.DrillFigures.of(schedule.drill()),
                schedule.overdueSeconds(),
                schedule.copy() == null ? 0 : schedule.copy().lagSeconds(),
                schedule.warnings().size());
    }

    private static JobCount count(List<JobInfo> jobs, JobState state) {
        return new JobCount(
                state.toString(),
                jobs.stream().filter(job -> job.state() == state).count());
    }

    private long nowMillis() {
        return Duration.ofNanos(wallNanos.getAsLong()).toMillis();
    }
}
