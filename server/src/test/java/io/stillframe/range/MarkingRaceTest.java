package io.stillframe.range;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.host.RangeHost;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One node on real threads. The simulator runs each task whole, so no read there can fall between a write's mark and its
 * stamp. Here the range loop dozes after each look at the clock, which holds that gap open.
 */
class MarkingRaceTest {
    private static final Key KEY = Key.of("k");
    private static final int WRITES = 150;
    private static final long DOZE_NANOS = 200_000;

    private record Seen(long askedAt, long timestamp) {}

    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private ThreadedNode node;
    private RangeHost ranges;
    private volatile boolean racing;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        ThreadedNode.Tampering dozing = (method, _, result) -> {
            if (racing
                    && method.equals("steadyNanos")
                    && Thread.currentThread().getName().startsWith("ranges")) {
                LockSupport.parkNanos(DOZE_NANOS);
            }
            return result;
        };
        RangeDescriptor only = new RangeDescriptor(2, 1, Span.ALL, List.of(1), List.of(), false);
        node = new ThreadedNode(1, folder, only, (_, _, _) -> {}, dozing, failures::add);
        ranges = node.ranges;
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void aReadShowsEveryWriteThatWasStampedBeforeItWasAsked() throws Exception {
        NavigableSet<Long> stamps = new TreeSet<>(List.of(put(1)));
        List<Supplier<Version>> ways = List.of(
                () -> ranges.latestAtHand(KEY),
                () -> firstOf(new Request.Get(List.of(KEY), Request.LATEST)),
                () -> firstOf(new Request.Get(List.of(KEY, Key.of("other")), Request.LATEST, true)));

        racing = true;
        List<Future<List<Seen>>> readers;
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            readers = ways.stream()
                    .map(way -> threads.submit(() -> readWhileRacing(way)))
                    .toList();
            try {
                for (int sequence = 2; sequence <= WRITES; sequence++) {
                    stamps.add(put(sequence));
                }
            } finally {
                racing = false;
            }
        }

        assertThat(failures).isEmpty();
        for (Future<List<Seen>> reader : readers) {
            assertThat(reader.get()).isNotEmpty();
            assertThat(reader.get().stream()
                            .filter(seen -> seen.timestamp() < stamps.floor(seen.askedAt()))
                            .count())
                    .as("reads that lack a write which was stamped before they were asked")
                    .isZero();
        }
    }

    private List<Seen> readWhileRacing(Supplier<Version> way) {
        List<Seen> all = new ArrayList<>();
        while (racing) {
            long askedAt = ranges.now();
            Version version = way.get();
            if (version != null) {
                all.add(new Seen(askedAt, version.timestamp()));
            }
            LockSupport.parkNanos(DOZE_NANOS / 10);
        }
        return all;
    }

    private Version firstOf(Request.Get get) {
        return ask(get) instanceof Response.Values values ? values.versions().getFirst() : null;
    }

    /** The first waits for the election. */
    private long put(long sequence) {
        Write write = new Write(List.of(), List.of(Step.put(KEY, new byte[1])), false);
        for (int tries = 0; tries < 1000; tries++) {
            Request attempt = new Request.Attempt(7, sequence, 0, ranges.now(), 0, new long[0], write);
            if (ask(attempt) instanceof Response.Written written) {
                return written.timestamp();
            }
            LockSupport.parkNanos(SECONDS.toNanos(1) / 50);
        }
        throw new AssertionError("the node takes no writes: " + failures);
    }

    private Response ask(Request request) {
        CompletableFuture<Response> reply = new CompletableFuture<>();
        ranges.serve(request, reply::complete);
        return reply.orTimeout(30, SECONDS).join();
    }
}
