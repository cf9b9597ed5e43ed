package io.stillframe.range;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Strands;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.range.host.RangeHost;
import io.stillframe.range.peer.Peers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes on real threads, since the simulator cannot interleave the tasks of two loops. */
class SeveralLoopsTest {
    private static final List<Integer> NODES = List.of(1, 2, 3);
    private static final RangeDescriptor FIRST = new RangeDescriptor(2, 1, Span.ALL, NODES, List.of(), false);
    private static final int COUNTERS = 48;
    private static final int COUNTERS_PER_RANGE = 4;
    private static final int CLIENTS = 4;
    private static final int BURST = 200;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** What a node does rarely, it does here all the time. */
    private static final Map<String, Long> KNOBS = Map.of(
            Strands.WORK_ALONE.name(),
            0L,
            "unsaved bytes of the journal",
            4096L,
            "bytes between trims",
            4096L,
            "bytes of receipts in memory",
            4096L,
            "unflushed bytes",
            4096L,
            "bytes of a range in a batch",
            512L);

    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final Map<Integer, ThreadedNode> nodes = new ConcurrentHashMap<>();
    private final List<Queue<Long>> sums = Stream.<Queue<Long>>generate(ConcurrentLinkedQueue::new)
            .limit(COUNTERS)
            .toList();
    private final Map<Request, Response> lastAnswers = new ConcurrentHashMap<>();
    private final AtomicLong ids = new AtomicLong(FIRST.id());
    private volatile boolean writing;

    @TempDir
    private Path folder;

    @AfterEach
    void stop() {
        List<ThreadedNode> running = List.copyOf(nodes.values());
        nodes.clear();
        running.forEach(ThreadedNode::close);
    }

    @Test
    void everyIncrementCountsOnceThroughSplitsMergesAndARestartWithOtherLoops() throws Exception {
        start(2, 3, 4);
        for (int counter = COUNTERS_PER_RANGE; counter < COUNTERS; counter += COUNTERS_PER_RANGE) {
            split(counter);
        }
        whileWriting(() -> {
            for (int counter = 1; counter < COUNTERS; counter += COUNTERS_PER_RANGE) {
                split(counter);
                change(counter, new RangeChange.MoveLease(NODES.get(counter % NODES.size())));
                change(counter - 1, new RangeChange.Merge(key(counter)));
                change(counter, new RangeChange.MoveLease(NODES.get(counter % NODES.size())));
            }
        });
        stop();

        start(4, 1, 3);
        lastAnswers.forEach((retry, answer) ->
                assertThat(sumIn(persist(retry))).as("a retry's sum").isEqualTo(sumIn(answer)));
        whileWriting(() -> split(1));

        for (Queue<Long> counter : sums) {
            assertThat(counter.stream().sorted().toList())
                    .isEqualTo(LongStream.rangeClosed(1, counter.size()).boxed().toList());
        }
        await(
                "equal hashes",
                () -> nodes.values().stream()
                                .map(SeveralLoopsTest::hashes)
                                .distinct()
                                .count()
                        == 1);
    }

    private void start(int... loops) throws IOException {
        for (int id : NODES) {
            ThreadedNode.Tampering tampering = (method, arguments, result) -> switch (method) {
                case "rangeLoops" -> loops[id - 1];
                case "valueOf" -> KNOBS.getOrDefault(((Knob) arguments[0]).name(), (Long) result);
                default -> result;
            };
            nodes.put(
                    id, new ThreadedNode(id, folder.resolve("n" + id), FIRST, this::deliver, tampering, failures::add));
        }
    }

    private void deliver(int to, Peers.Lane lane, byte[] frame) {
        ThreadedNode node = nodes.get(to);
        if (node != null) {
            node.ranges.receive(frame);
        }
    }

    private void whileWriting(Runnable changes) throws Exception {
        writing = true;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<? extends Future<?>> clients = Stream.generate(() -> threads.submit(this::write))
                    .limit(CLIENTS)
                    .toList();
            try {
                changes.run();
            } finally {
                writing = false;
            }
            for (Future<?> client : clients) {
                client.get();
            }
        }
    }

    private void write() {
        long session = ids.incrementAndGet();
        long settled = 0;
        Map<Request.Attempt, CompletableFuture<Response>> burst = new LinkedHashMap<>();
        do {
            burst.clear();
            for (int i = 0; i < BURST; i++) {
                Step step = new Step.Increment(key(ThreadLocalRandom.current().nextInt(COUNTERS)), 1);
                Request.Attempt attempt = new Request.Attempt(
                        session,
                        settled + i + 1,
                        settled + 1,
                        leaderOf(step.key()).now(),
                        0,
                        new long[0],
                        new Write(List.of(), List.of(step), false));
                burst.put(attempt, send(attempt));
            }
            burst.replaceAll((attempt, first) -> first.join() instanceof Response.Written
                    ? first
                    : CompletableFuture.completedFuture(persist(attempt)));
            burst.forEach((attempt, answer) ->
                    sums.get(attempt.routingKey().bytes()[0] - '0').add(sumIn(answer.join())));
            settled += BURST;
        } while (writing);
        burst.forEach((attempt, answer) -> lastAnswers.put(attempt, answer.join()));
    }

    private Response persist(Request write) {
        AtomicReference<Response> answer = new AtomicReference<>();
        await("a write", () -> {
            answer.set(send(write).join());
            return answer.get() instanceof Response.Written;
        });
        return answer.get();
    }

    private CompletableFuture<Response> send(Request request) {
        CompletableFuture<Response> reply = new CompletableFuture<>();
        leaderOf(request.routingKey()).serve(request, reply::complete);
        return reply.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }

    private void split(int counter) {
        change(counter - 1, new RangeChange.Split(key(counter), ids.incrementAndGet(), false));
    }

    private void change(int counter, RangeChange change) {
        await(change.toString(), () -> {
            RangeHost leader = leaderOf(key(counter));
            Route route = leader.route(key(counter));
            return route != null
                    && leader.change(route.range().id(), change)
                            .handle((_, failure) -> failure == null)
                            .join();
        });
    }

    /** By the word of any node. */
    private RangeHost leaderOf(Key key) {
        ThreadedNode asked = nodes.get(NODES.get(ThreadLocalRandom.current().nextInt(NODES.size())));
        Route route = asked.ranges.route(key);
        return (route == null ? asked : nodes.getOrDefault(route.leader(), asked)).ranges;
    }

    private void await(String what, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean() && failures.isEmpty()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("the wait for " + what)
                    .isLessThan(PATIENCE);
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
        assertThat(failures).isEmpty();
    }

    private static Map<Long, Long> hashes(ThreadedNode node) {
        return node.ranges.replicas().join().stream()
                .collect(Collectors.toMap(replica -> replica.route().range().id(), ReplicaStatus::appliedHash));
    }

    private static long sumIn(Response answer) {
        return Long.parseLong(
                new String(((Response.Written) answer).results().getFirst().value(), US_ASCII));
    }

    private static Key key(int counter) {
        return Key.of(Character.toString('0' + counter));
    }
}
