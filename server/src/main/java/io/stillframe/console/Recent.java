package io.stillframe.console;

import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A result that is shared for a while: longer the more it costs, so that watching a huge cluster cannot slow it.
 *
 * <p>The cost is the shortest of the last computations. The others also waited for something, as they do in a failure,
 * which is just when operators need fresh figures.
 */
final class Recent<T> {
    private static final long LIFE_NANOS_MIN = Duration.ofSeconds(1).toNanos();
    private static final long LIFE_NANOS_MAX = Duration.ofSeconds(15).toNanos();
    private static final int LIFE_PER_COST = 20;
    private static final int COMPUTATIONS_COMPARED = 16;

    private final Loop loop;
    private final Supplier<CompletableFuture<T>> compute;
    private final long[] tookNanos = new long[COMPUTATIONS_COMPARED];
    private int oldest;
    private @Nullable CompletableFuture<T> result;

    Recent(Loop loop, Supplier<CompletableFuture<T>> compute) {
        this.loop = loop;
        this.compute = compute;
    }

    /** Call it on the loop. */
    CompletableFuture<T> get() {
        if (result == null) {
            long startNanos = loop.nanoTime();
            result = Futures.on(loop, Futures.attempt(compute));
            result.whenComplete((_, failure) -> {
                tookNanos[oldest] = failure == null ? loop.nanoTime() - startNanos : 0;
                oldest = (oldest + 1) % COMPUTATIONS_COMPARED;
                long costNanos = Arrays.stream(tookNanos).min().orElseThrow();
                long lifeNanos = Math.clamp(costNanos * LIFE_PER_COST, LIFE_NANOS_MIN, LIFE_NANOS_MAX);
                loop.schedule(Duration.ofNanos(lifeNanos), () -> result = null);
            });
        }
        return result;
    }
}
