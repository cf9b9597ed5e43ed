package io.stillframe.slow;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Asks all nodes, and makes one answer of those that give theirs in time. It needs no metadata leader. Call it on the cluster's loop. */
final class Inquiry {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final int KEYS_MAX = 1000;

    private final Cluster cluster;
    private final Supplier<CompletableFuture<List<Member>>> members;
    private final Executor worker;
    private final LongSupplier wallNanos;

    private record Answers<R>(Map<Integer, R> ofNodes, List<SlowCalls.Unasked> unasked) {}

    Inquiry(
            Cluster cluster,
            Supplier<CompletableFuture<List<Member>>> members,
            Executor worker,
            LongSupplier wallNanos) {
        this.cluster = cluster;
        this.members = members;
        this.worker = worker;
        this.wallNanos = wallNanos;
    }

    /** It takes two rounds, since only all nodes' counts tell which requests are the slowest. */
    CompletableFuture<Diagnosis> whySlow(SlowCalls.WhySlow call) {
        long sinceNanos = call.sinceNanos();
        if (sinceNanos < Watch.SLOT.toNanos() || sinceNanos > Diagnosis.SINCE_MAX.toNanos()) {
            return Futures.failed(ErrorCode.ERR, "the age must be between a second and a day");
        }
        CompletableFuture<Jobs> jobs = jobsSince(wallNanos.getAsLong() - sinceNanos);
        return askAll(new SlowCalls.CountRequests(sinceNanos)).thenCompose(counted -> {
            long[] counts = new long[Grades.COUNT];
            counted.ofNodes()
                    .values()
                    .forEach(node -> Arrays.setAll(
                            counts, grade -> counts[grade] + node.byGrade().get(grade)));
            return ask(
                            counted.ofNodes().keySet(),
                            new SlowCalls.ListWaits(sinceNanos, Grades.Cut.among(counts)),
                            counted.unasked())
                    .thenCombineAsync(
                            jobs,
                            (waits, ran) -> new CauseFinder(waits.ofNodes(), ran).diagnose(counts, waits.unasked()),
                            worker);
        });
    }

    CompletableFuture<SlowCalls.BusyKeys> topKeys() {
        return askAll(new SlowCalls.ListBusyKeys()).thenApplyAsync(Inquiry::busiest, worker);
    }

    private static SlowCalls.BusyKeys busiest(Answers<SlowCalls.BusyKeys> answers) {
        Map<Key, Double> rates = new TreeMap<>();
        answers.ofNodes()
                .values()
                .forEach(node ->
                        node.keys().forEach(key -> rates.merge(key.key(), key.requestsPerSecond(), Double::sum)));
        return new SlowCalls.BusyKeys(
                rates.entrySet().stream()
                        .sorted(Comparator.comparingDouble(key -> -key.getValue()))
                        .limit(KEYS_MAX)
                        .map(key -> new SlowCalls.KeyRate(key.getKey(), Math.round(10 * key.getValue()) / 10.0))
                        .toList(),
                answers.unasked());
    }

    private CompletableFuture<Jobs> jobsSince(long timestamp) {
        CompletableFuture<Jobs> jobs = cluster.callLeader(new JobCalls.ListJobs())
                .thenCombine(
                        cluster.callLeader(new ScheduleCalls.ListSchedules()),
                        (listed, schedules) -> Jobs.since(timestamp, listed.jobs(), schedules.schedules()));
        return Futures.withTimeout(cluster.loop(), jobs, TIMEOUT, "the list of jobs")
                .exceptionally(_ -> Jobs.UNKNOWN);
    }

    private <R> CompletableFuture<Answers<R>> askAll(Call<R> call) {
        return members.get()
                .thenCompose(all -> ask(
                        all.stream()
                                .filter(member -> member.state() == NodeStatus.State.ACTIVE
                                        || member.state() == NodeStatus.State.DRAINING)
                                .map(Member::id)
                                .toList(),
                        call,
                        List.of()));
    }

    /** A node of the previous release refuses a call that it does not know, and takes no harm. */
    private <R> CompletableFuture<Answers<R>> ask(
            Collection<Integer> nodes, Call<R> call, List<SlowCalls.Unasked> before) {
        Answers<R> answers = new Answers<>(new TreeMap<>(), new ArrayList<>(before));
        return Futures.all(nodes.stream()
                        .map(node -> Futures.on(cluster.loop(), cluster.call(node, call, TIMEOUT))
                                .handle((answer, failure) -> {
                                    if (failure == null) {
                                        answers.ofNodes().put(node, answer);
                                    } else {
                                        answers.unasked().add(new SlowCalls.Unasked(node, Futures.messageOf(failure)));
                                    }
                                    return node;
                                }))
                        .toList())
                .thenApply(_ -> {
                    answers.unasked().sort(Comparator.comparingInt(SlowCalls.Unasked::node));
                    return answers;
                });
    }
}
