package io.stillframe.meta.agent;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.environment.Release;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Join;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Roster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures a metadata group of real processes in a large cluster of {@link StandIn}s. {@code bench/scale} runs it. */
public final class MetadataBenchmark {
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final Duration SPLIT_PAUSE = Duration.ofMillis(100);
    private static final Duration STATUS_PAUSE = Duration.ofMillis(500);
    private static final int LOOPS = 3;
    private static final int FULLS = 4;
    private static final int JOINS_AT_ONCE = 16;
    private static final int COPYSETS_PER_NODE = 3;
    private static final int CHANGES_PER_NODE_SECOND = 5;
    private static final long GENERATION = 100;

    /** The leader takes the ids of new ranges from below this. */
    private static final long FIRST_ID = 100_000;

    private final NettyEnvironment environment = new NettyEnvironment(2, null, Throwable::printStackTrace);
    private final RpcCaller operator = new RpcCaller(environment, environment.newLoop("operator"), Self.OPERATOR);
    private final SplittableRandom random = new SplittableRandom(1);
    private final TreeMap<String, ProcessHandle> realNodes = new TreeMap<>();
    private final List<StandIn> standIns = new ArrayList<>();
    private final StandInExports exports = new StandInExports();
    private final int ranges;

    private MetadataBenchmark(int ranges) {
        this.ranges = ranges;
    }

    /** Takes the numbers of nodes, ranges and seconds, the stand-ins' first port, and then ADDRESS=PID for each real node. */
    public static void main(String[] arguments) {
        MetadataBenchmark benchmark = new MetadataBenchmark(Integer.parseInt(arguments[1]));
        Stream.of(arguments)
                .skip(4)
                .map(node -> node.split("=", 2))
                .forEach(node -> benchmark.realNodes.put(
                        node[0], ProcessHandle.of(Long.parseLong(node[1])).orElseThrow()));
        Duration each = Duration.ofSeconds(Long.parseLong(arguments[2]));
        try (NettyEnvironment _ = benchmark.environment) {
            benchmark.join(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[3]));
            benchmark.fill();
            String backups = System.getProperty("backups");
            if (backups == null) {
                benchmark.measureSteady(each);
                benchmark.measureFailover(each);
            } else {
                benchmark.measureFulls(backups, each);
                benchmark.measureRounds(backups, each);
            }
        }
    }

    private void join(int nodes, int firstPort) {
        List<Loop> loops = IntStream.range(0, LOOPS)
                .mapToObj(_ -> environment.newLoop("stand-ins"))
                .toList();
        Map<Loop, Roster> rosters = new HashMap<>();
        AtomicLongArray digests = new AtomicLongArray(nodes + 1);
        call(new Admin.SplitRanges(List.of(startOf(0))));
        IntStream.range(firstPort, firstPort + nodes - realNodes.size())
                .mapToObj(port -> "127.0.0.1:" + port)
                .gather(Gatherers.mapConcurrent(
                        JOINS_AT_ONCE,
                        address -> Map.entry(address, call(new Join(address, address, "", Release.CURRENT)))))
                .forEachOrdered(joined -> {
                    Loop loop = loops.get(standIns.size() % LOOPS);
                    Roster roster = rosters.computeIfAbsent(
                            loop, _ -> new Roster(joined.getValue().view(), _ -> {}));
                    standIns.add(new StandIn(
                            environment, loop, roster, digests, joined.getValue(), joined.getKey(), exports));
                });
        await(status -> status.metaVoters().size() == realNodes.size() && status.underReplicatedRanges() == 0);
    }

    /** The stand-ins' ranges have a higher generation than the real one at their keys, and so replace it. */
    private void fill() {
        List<List<Integer>> copysets = new ArrayList<>();
        List<Integer> ids =
                new ArrayList<>(standIns.stream().map(StandIn::nodeId).toList());
        for (int round = 0; round < COPYSETS_PER_NODE; round++) {
            Collections.shuffle(ids, random);
            for (int i = 0; i < ids.size(); i += 3) {
                copysets.add(IntStream.range(i, i + 3)
                        .mapToObj(at -> ids.get(at % ids.size()))
                        .sorted()
                        .toList());
            }
        }
        Map<Integer, List<RangeDescriptor>> byLeader = new HashMap<>();
        for (int i = 0; i < ranges; i++) {
            List<Integer> voters = copysets.get(i % copysets.size());
            Span span = new Span(startOf(i), i + 1 == ranges ? Key.EMPTY : startOf(i + 1));
            byLeader.computeIfAbsent(voters.get(i / copysets.size() % 3), _ -> new ArrayList<>())
                    .add(new RangeDescriptor(FIRST_ID + i, GENERATION, span, voters, List.of(), true));
        }
        long startNanos = System.nanoTime();
        standIns.forEach(node -> node.lead(byLeader.get(node.nodeId())));
        await(status -> status.ranges() > ranges && status.underReplicatedRanges() == 0);
        System.out.printf("%,d new ranges were stored in %.1f s%n", ranges, millisSince(startNanos) / 1000);
        standIns.forEach(node -> node.varyLoad(CHANGES_PER_NODE_SECOND));
    }

    private void measureSteady(Duration duration) {
        probe("Warming up", duration, _ -> {});
        // The real nodes are all but empty, and no move succeeds, so balancing never comes to rest.
        measureLoad("While balancing", duration);
        call(new Admin.SetSetting("placement.balance", "off"));
        measureLoad("Without balancing", duration);
    }

    private void measureFulls(String folder, Duration duration) {
        call(new Admin.SetSetting("placement.balance", "off"));
        exports.paced = true;
        long startNanos = System.nanoTime();
        CompletableFuture<List<JobInfo>> jobs = CompletableFuture.supplyAsync(() -> IntStream.rangeClosed(1, FULLS)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        FULLS,
                        number -> call(new JobCalls.CreateBackup(
                                number, folder + "/" + number, null, false, JobCalls.NEWEST, false))))
                .toList());
        awaitTrue(() -> jobs.isCompletedExceptionally() || exports.assignments.get() >= FULLS * standIns.size());
        System.out.printf(
                "%d fulls had given out as many shares as all nodes take after %.1f s%n",
                FULLS, millisSince(startNanos) / 1000);
        probe("Beside them", duration, _ -> {});
        System.out.printf(
                "%,d shares had made %,d checkpoints of %.1f MB after %.0f s%n",
                exports.assignments.get(),
                exports.checkpoints.get(),
                exports.checkpointBytes.get() / 1e6,
                millisSince(startNanos) / 1000);
        jobs.join().forEach(job -> call(new JobCalls.CancelJob(job.job())));
    }

    /** Every range changes in every round. */
    private void measureRounds(String folder, Duration duration) {
        exports.paced = false;
        long startNanos = System.nanoTime();
        call(new ScheduleCalls.CreateSchedule(
                1, folder + "/rounds", null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        awaitTrue(() -> schedule().lastSuccess() > 0);
        System.out.printf("An empty full took %.1f s%n", millisSince(startNanos) / 1000);
        DoubleSummaryStatistics lags = new DoubleSummaryStatistics();
        time(
                duration.multipliedBy(3),
                STATUS_PAUSE,
                () -> lags.accept(schedule().lagSeconds()));
        System.out.printf("Continuous backup then lagged by %.1f to %.1f s%n", lags.getMin(), lags.getMax());
    }

    private ScheduleCalls.ScheduleInfo schedule() {
        return call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
    }

    private void measureLoad(String name, Duration duration) {
        ProcessHandle leader = realNodes.get(leaderAddress());
        Duration before = leader.info().totalCpuDuration().orElseThrow();
        long startNanos = System.nanoTime();
        probe(name, duration, _ -> {});
        Duration used = leader.info().totalCpuDuration().orElseThrow().minus(before);
        System.out.printf("The leader's whole process used %.2f cores%n", used.toMillis() / millisSince(startNanos));
    }

    private void measureFailover(Duration duration) {
        realNodes.remove(leaderAddress()).destroyForcibly();
        long startNanos = System.nanoTime();
        split();
        System.out.printf(
                "The first split was done %.2f s after the leader was killed%n", millisSince(startNanos) / 1000);
        List<Admin.Status> seen = new ArrayList<>();
        probe("After that", duration, seen::add);
        System.out.printf(
                "At worst, status showed %d ranges unavailable, %d unknown, and %d nodes live%n",
                seen.stream().mapToInt(Admin.Status::unavailableRanges).max().orElseThrow(),
                seen.stream().mapToInt(Admin.Status::unknownRanges).max().orElseThrow(),
                seen.stream()
                        .mapToLong(status ->
                                status.nodes().stream().filter(NodeStatus::live).count())
                        .min()
                        .orElseThrow());
    }

    private void probe(String name, Duration duration, Consumer<Admin.Status> onStatus) {
        CompletableFuture<String> splits =
                CompletableFuture.supplyAsync(() -> time(duration, SPLIT_PAUSE, this::split));
        String statuses = time(duration, STATUS_PAUSE, () -> onStatus.accept(call(new Admin.GetStatus())));
        System.out.printf("%s: splits %s; status %s%n", name, splits.join(), statuses);
    }

    private static String time(Duration duration, Duration pause, Runnable action) {
        List<Double> millis = new ArrayList<>();
        for (long firstNanos = System.nanoTime(); millisSince(firstNanos) < duration.toMillis(); ) {
            long startNanos = System.nanoTime();
            action.run();
            millis.add(millisSince(startNanos));
            LockSupport.parkNanos(pause.toNanos());
        }
        Collections.sort(millis);
        return "%.0f ms at the median, %.0f at most".formatted(millis.get(millis.size() / 2), millis.getLast());
    }

    private void split() {
        call(new Admin.SplitRanges(List.of(Key.of(startOf(random.nextInt(ranges)) + "/" + random.nextInt(1000)))));
    }

    private String leaderAddress() {
        Admin.Status status = call(new Admin.GetStatus());
        return status.nodes().get(status.metaLeader() - 1).addr();
    }

    private void await(Predicate<Admin.Status> condition) {
        awaitTrue(() -> condition.test(call(new Admin.GetStatus())));
    }

    private static void awaitTrue(BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (millisSince(startNanos) > PATIENCE.toMillis()) {
                throw new IllegalStateException("the cluster did not settle");
            }
            LockSupport.parkNanos(STATUS_PAUSE.toNanos());
        }
    }

    private <R> R call(Call<R> call) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return Futures.await(operator.call(realNodes.lastKey(), call, PATIENCE));
            } catch (StillframeException failure) {
                if (!Futures.isTransient(failure) || millisSince(startNanos) > PATIENCE.toMillis()) {
                    throw failure;
                }
                System.out.printf(
                        "%s failed, and is sent again: %s%n", call.getClass().getSimpleName(), failure.getMessage());
                LockSupport.parkNanos(SPLIT_PAUSE.toNanos());
            }
        }
    }

    private static Key startOf(int range) {
        return Key.of("account/%016d".formatted(range));
    }

    private static double millisSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e6;
    }
}
