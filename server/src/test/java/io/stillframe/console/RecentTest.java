package io.stillframe.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentTest {
    @Test
    void aStallWhileTheFiguresAreReadDoesNotKeepThemForLonger() {
        assertThat(secondsBetweenReadings(reading -> reading == 0 || reading == 20 ? 700 : 2))
                .allSatisfy(seconds -> assertThat(seconds).isBetween(1.0, 2.5));
    }

    @Test
    void figuresThatAreAlwaysCostlyAreSoonReadRarely() {
        assertThat(secondsBetweenReadings(_ -> 500).getLast()).isBetween(10.0, 12.0);
    }

    private static List<Double> secondsBetweenReadings(IntUnaryOperator millisOfReading) {
        Simulator simulator = new Simulator(1);
        simulator.stopPausingThreads();
        Loop loop = simulator.newMachine("leader").start().newLoop("jobs");
        List<Long> starts = new ArrayList<>();
        Recent<String> recent = new Recent<>(loop, () -> {
            CompletableFuture<String> figures = new CompletableFuture<>();
            loop.schedule(Duration.ofMillis(millisOfReading.applyAsInt(starts.size())), () -> figures.complete(""));
            starts.add(loop.nanoTime());
            return figures;
        });
        loop.repeat(Duration.ofMillis(100), recent::get);
        simulator.runFor(Duration.ofMinutes(1));
        return IntStream.range(1, starts.size())
                .mapToObj(i -> (starts.get(i) - starts.get(i - 1)) / 1e9)
                .toList();
    }
}
