package io.stillframe.workload;

import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Does a step once for each index below a count, on many loops at once. A step must be safe to repeat. */
final class Sweep {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    /** Completes when all steps have, or with the first failure that retries did not cure. */
    final CompletableFuture<Long> outcome = new CompletableFuture<>();

    private final long count;
    private final Step step;
    private final AtomicLong nextIndex = new AtomicLong();
    private final LongAdder done = new LongAdder();
    private final AtomicLong workers = new AtomicLong();

    interface Step {
        CompletableFuture<?> run(Driver driver, long index);
    }

    Sweep(long count, Step step) {
        this.count = count;
        this.step = step;
    }

    void start(List<Workload.Lane> lanes, int inFlightPerLane) {
        workers.set((long) lanes.size() * inFlightPerLane);
        for (Workload.Lane lane : lanes) {
            for (int worker = 0; worker < inFlightPerLane; worker++) {
                continueWith(
                        lane.loop(), lane.drivers().get(worker % lane.drivers().size()));
            }
        }
    }

    long done() {
        return done.sum();
    }

    private void continueWith(Loop loop, Driver driver) {
        loop.execute(() -> {
            long index = nextIndex.getAndIncrement();
            if (index < count && !outcome.isDone()) {
                run(loop, driver, index);
            } else if (workers.decrementAndGet() == 0) {
                outcome.complete(count);
            }
        });
    }

    private void run(Loop loop, Driver driver, long index) {
        Futures.retry(loop, RETRY_TIMEOUT, RETRY_PAUSE, Futures::isTransient, () -> step.run(driver, index))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        done.increment();
                        continueWith(loop, driver);
                    } else {
                        outcome.completeExceptionally(failure);
                    }
                });
    }
}
