package io.stillframe.workload;

import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides when one thread's operations start, and times them. All of its state belongs to its loop. */
final class Generator {
    /** Waking for each operation would cost more than the operation. Latencies include this wait. */
    private static final long PAUSE_NANOS_MIN = 100_000;

    /** After this many starts the loop gets a turn, even if the driver completes them all at once. */
    private static final int BURST_MAX = 1024;

    private final Loop loop;
    private final List<Driver> drivers;
    private final Operations operations;
    private final List<Kind> kindsByWeight;
    private final SplittableRandom random = new SplittableRandom();
    private final int inFlightMax;

    /** Between due times; 0 in a closed loop. */
    private final double intervalNanos;

    private final CompletableFuture<Long> drained = new CompletableFuture<>();
    private Tally tally = new Tally();
    private long startNanos;
    private long started;
    private long unsent;
    private int inFlight;
    private boolean pumping;
    private boolean pumpScheduled;
    private boolean stopped;

    Generator(Run run, Loop loop, List<Driver> drivers, double rate, int inFlightMax) {
        this.loop = loop;
        this.drivers = drivers;
        this.inFlightMax = inFlightMax;
        operations = new Operations(run);
        intervalNanos = rate == 0 ? 0 : 1e9 / rate;
        kindsByWeight = run.traffic.mix.entrySet().stream()
                .flatMap(share -> Collections.nCopies(share.getValue(), share.getKey()).stream())
                .toList();
    }

    void start() {
        loop.execute(() -> {
            startNanos = loop.nanoTime();
            pump();
        });
    }

    /** What has finished since the last call. */
    CompletableFuture<Tally> takeTally() {
        return CompletableFuture.supplyAsync(
                () -> {
                    Tally taken = tally;
                    tally = new Tally();
                    return taken;
                },
                loop);
    }

    /** Completes once all that was sent has finished, with the number of operations that were due but not sent. */
    CompletableFuture<Long> stop() {
        loop.execute(() -> {
            stopped = true;
            if (intervalNanos > 0 && inFlight == inFlightMax) {
                unsent = Math.max(0, (long) ((loop.nanoTime() - nextDueNanos()) / intervalNanos));
            }
            pump();
        });
        return drained;
    }

    private long nextDueNanos() {
        return startNanos + (long) (started * intervalNanos);
    }

    private void pump() {
        if (stopped) {
            if (inFlight == 0) {
                drained.complete(unsent);
            }
        } else if (!pumping) {
            pumping = true;
            startDueOperations();
            pumping = false;
        }
    }

    private void startDueOperations() {
        long nowNanos = loop.nanoTime();
        for (int burst = 0; inFlight < inFlightMax; burst++) {
            long dueNanos = intervalNanos == 0 ? nowNanos : nextDueNanos();
            if (dueNanos - nowNanos > 0 || burst == BURST_MAX) {
                schedulePump(dueNanos - nowNanos);
                return;
            }
            startOperation(dueNanos);
        }
    }

    private void schedulePump(long delayNanos) {
        if (!pumpScheduled) {
            pumpScheduled = true;
            loop.schedule(Duration.ofNanos(Math.max(delayNanos, PAUSE_NANOS_MIN)), () -> {
                pumpScheduled = false;
                pump();
            });
        }
    }

    private void startOperation(long dueNanos) {
        Kind kind = kindsByWeight.get(random.nextInt(kindsByWeight.size()));
        Driver driver = drivers.get((int) (started++ % drivers.size()));
        inFlight++;
        Timing timing = new Timing(dueNanos);
        Futures.attempt(() -> operations.start(kind, driver, timing))
                .whenComplete((_, failure) -> finish(kind, timing, failure));
    }

    /** When an operation was due. It is run when the operation sends a further request. */
    private final class Timing implements Runnable {
        final long dueNanos;
        long lastRequestNanos;

        Timing(long dueNanos) {
            this.dueNanos = dueNanos;
            this.lastRequestNanos = dueNanos;
        }

        @Override
        public void run() {
            lastRequestNanos = loop.nanoTime();
        }
    }

    private void finish(Kind kind, Timing timing, @Nullable Throwable failure) {
        inFlight--;
        long nowNanos = loop.nanoTime();
        tally.record(kind, nowNanos - timing.dueNanos, nowNanos - timing.lastRequestNanos);
        if (failure != null) {
            tally.problems.add(failure);
        }
        if (!pumpScheduled || stopped) {
            pump();
        }
    }
}
