package io.stillframe.console;

import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A result that is shared for a while: longer the more it cost, so that watching a huge cluster cannot slow it. */
final class Recent<T> {
    private static final long LIFE_NANOS_MIN = Duration.ofSeconds(1).toNanos();
    private static final long LIFE_NANOS_MAX = Duration.ofSeconds(15).toNanos();
    private static final int LIFE_PER_COST = 20;

    private final Loop loop;
    private final Supplier<CompletableFuture<T>> compute;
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
                long costNanos = failure == null ? loop.nanoTime() - startNanos : 0;
                long lifeNanos = Math.clamp(costNanos * LIFE_PER_COST, LIFE_NANOS_MIN, LIFE_NANOS_MAX);
                loop.schedule(Duration.ofNanos(lifeNanos), () -> result = null);
            });
        }
        return result;
    }
}
