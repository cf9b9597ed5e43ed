package io.stillframe.backup.work;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Tuning;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.Settings;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Counts what a job costs the metadata leader's loop, which splits and lookups share, in a very large cluster. */
class WideDispatchTest implements ExtentDispatcher.Listener {
    private static final int NODES = 1_000;
    private static final int RANGES = 100_000;

    private final Simulator simulator = new Simulator(1);
    private final Loop loop = simulator.newMachine("leader").start().newLoop("control");
    private final NavigableMap<Key, Route> routes = new TreeMap<>();
    private final Map<Integer, List<Extent>> queues = new HashMap<>();

    /** A turn of the loop takes no virtual time, so its moment names it. */
    private final Map<Long, Integer> lookupsByTurn = new HashMap<>();

    private Duration answerTime = WorkHost.GATHER;
    private int extentsPerReport = 1;
    private long polls;
    private long otherCalls;
    private long finishedExtents;
    private boolean finished;

    @Test
    void noTurnLooksAtManyRangesAndPollsDoNotGrowWithTheNodes() {
        start();
        simulator.runFor(Duration.ofSeconds(6));
        assertThat(finishedExtents
                        + queues.values().stream().mapToInt(List::size).sum())
                .isEqualTo(RANGES);
        assertThat(otherCalls).isLessThan(2 * NODES);

        polls = 0;
        simulator.runFor(Duration.ofSeconds(30));
        assertThat(polls / 30).isBetween(NODES / 4L, NODES / 2L);

        extentsPerReport = 100;
        simulator.await("the end of the job", Duration.ofSeconds(20), () -> finished);
        assertThat(finishedExtents).isEqualTo(RANGES);
        assertThat(Collections.max(lookupsByTurn.values())).isLessThan(RANGES / 40);
    }

    @Test
    void lateAnswersDoNotPutTheNextPollsOffFurther() {
        answerTime = Duration.ofSeconds(2);
        start();
        simulator.runFor(Duration.ofSeconds(10));

        polls = 0;
        simulator.runFor(WorkCalls.POLL_PERIOD_MAX.multipliedBy(10));

        assertThat(polls).isGreaterThanOrEqualTo(10 * NODES);
    }

    @Override
    public void onOutputs(List<Output> outputs) {
        finishedExtents += Output.piecesOf(outputs).size();
    }

    @Override
    public void onFinished() {
        finished = true;
    }

    @Override
    public void onFailed(String reason) {
        throw new AssertionError(reason);
    }

    private void start() {
        for (int i = 0; i < RANGES; i++) {
            List<Integer> voters = List.of(1 + i % NODES, 1 + (i + 1) % NODES, 1 + (i + 2) % NODES);
            Span span = new Span(boundary(i), boundary(i + 1));
            RangeDescriptor range = new RangeDescriptor(i + 2, 1, span, voters, List.of(), false);
            routes.put(span.start(), new Route(range, voters.getFirst(), 1));
        }
        Cluster cluster = fake(Cluster.class, (_, method, arguments) -> switch (method.getName()) {
            case "loop" -> loop;
            case "tuning" -> Tuning.USUAL;
            case "call" -> answer(queues.computeIfAbsent((int) arguments[0], _ -> new ArrayList<>()), arguments[1]);
            default -> throw new AssertionError(method);
        });
        MetaLeader leader = fake(MetaLeader.class, (_, method, arguments) -> switch (method.getName()) {
            case "term" -> 1L;
            case "isLive" -> true;
            case "settings" -> Settings.DEFAULTS;
            case "route" -> route((Key) arguments[0]);
            default -> throw new AssertionError(method);
        });
        List<Extent> all = List.of(Extent.of(Span.ALL));
        new ExtentDispatcher(cluster, leader, 1, new Work.Hash(1, 0), all, new AtomicLong()::incrementAndGet, this);
    }

    private Route route(Key key) {
        lookupsByTurn.merge(simulator.nowNanos(), 1, Integer::sum);
        return routes.floorEntry(key).getValue();
    }

    private CompletableFuture<?> answer(List<Extent> queue, Object call) {
        if (call instanceof WorkCalls.Poll) {
            polls++;
            return Futures.delay(loop, answerTime).thenApply(_ -> report(queue));
        }
        otherCalls++;
        if (call instanceof WorkCalls.Assign assign) {
            queue.addAll(assign.extents());
        } else if (call instanceof WorkCalls.Adjust adjust) {
            queue.addAll(adjust.extents());
        }
        return completedFuture(new Call.Ok());
    }

    private WorkCalls.Report report(List<Extent> queue) {
        List<Extent> done = WorkCalls.takeFirst(queue, extentsPerReport);
        List<Output> outputs = done.isEmpty() ? List.of() : List.of(Output.of(done, Totals.NONE, null));
        return new WorkCalls.Report(outputs, List.of(), List.of(), queue.size(), 0, null, null);
    }

    private static Key boundary(int index) {
        return index % RANGES == 0 ? Key.EMPTY : Key.of("%06d".formatted(index));
    }

    private static <T> T fake(Class<T> type, InvocationHandler methods) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, methods));
    }
}
