package io.stillframe.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class GeneratorTest {
    private final ManualLoop loop = new ManualLoop();
    private final CompletableFuture<Boolean> stallOver = new CompletableFuture<>();
    private final MemoryStore stalled = new MemoryStore() {
        @Override
        public synchronized CompletableFuture<Long> put(Key key, byte[] value) {
            return stallOver.thenCompose(_ -> super.put(key, value));
        }
    };

    @Test
    void openLoopChargesAStallToEveryRequestThatWasDueDuringIt() throws IOException {
        Generator generator = startWithOneInFlight(1000);
        loop.advance(Duration.ofSeconds(1));
        stallOver.complete(true);

        Histogram micros = generator.takeTally().join().histogramOf(Kind.PUT);
        assertThat(micros.getTotalCount()).isEqualTo(1001);
        assertThat(micros.getValueAtPercentile(50)).isBetween(495_000L, 505_000L);
        assertThat(micros.getMaxValue()).isBetween(1_000_000L, 1_010_000L);
    }

    @Test
    void stoppingWaitsForWhatWasSentAndCountsWhatWasNot() throws IOException {
        Generator generator = startWithOneInFlight(1000);
        loop.advance(Duration.ofSeconds(1));
        CompletableFuture<Long> unsent = generator.stop();
        assertThat(unsent).isNotDone();
        stallOver.complete(true);
        assertThat(unsent).isCompletedWithValue(999L);
    }

    private Generator startWithOneInFlight(double rate) throws IOException {
        TrafficOptions traffic = new TrafficOptions();
        traffic.mix = Map.of(Kind.PUT, 1);
        Generator generator = new Generator(new Run(new WorkloadOptions(), traffic), loop, List.of(stalled), rate, 1);
        generator.start();
        return generator;
    }

    /** Runs tasks at once, and all timers when time is advanced. */
    private static final class ManualLoop implements Loop {
        private final List<Runnable> timers = new ArrayList<>();
        private long nanos;

        void advance(Duration time) {
            nanos += time.toNanos();
            List<Runnable> due = List.copyOf(timers);
            timers.clear();
            due.forEach(Runnable::run);
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public boolean inLoop() {
            return true;
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
        }

        @Override
        public Timer repeat(Duration period, Runnable task) {
            throw new UnsupportedOperationException();
        }
    }
}
