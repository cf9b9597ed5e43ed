package io.stillframe.cli;

import io.stillframe.runtime.Futures;
import io.stillframe.workload.Kind;
import io.stillframe.workload.Report;
import io.stillframe.workload.TrafficOptions;
import io.stillframe.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Traffic that runs beside the demo's steps until it is stopped. */
final class DemoTraffic implements AutoCloseable {
    private static final Duration DURATION_MAX = Duration.ofHours(1);

    private final AtomicInteger windows = new AtomicInteger();
    private final CompletableFuture<Report> report = new CompletableFuture<>();
    private volatile boolean stopRequested;

    DemoTraffic(Workload workload, int rate) {
        TrafficOptions traffic = new TrafficOptions();
        traffic.rate = rate;
        traffic.mix = Map.of(Kind.GET, 78, Kind.PUT, 17, Kind.CHARGE, 5);
        traffic.duration = DURATION_MAX;
        Thread.ofPlatform().name("traffic").daemon().start(() -> {
            try {
                report.complete(workload.run(traffic, () -> stopRequested, _ -> windows.incrementAndGet()));
            } catch (IOException | InterruptedException | RuntimeException e) {
                report.completeExceptionally(e);
            }
        });
    }

    /** Returns as a window of measurement ends. */
    void awaitWindows(int count) throws InterruptedException {
        Polling polling = new Polling();
        while (windows.get() < count && !report.isDone()) {
            polling.pause();
        }
    }

    Report stop() {
        close();
        return Futures.await(report);
    }

    @Override
    public void close() {
        stopRequested = true;
    }
}
