package io.stillframe.backup.restore;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Tells a step that hangs from one that is slow. One step may read any amount, such as all the versions of a hot key.
 *
 * @param progress a number that changes whenever the steps get anywhere
 */
public record HangWatch(Loop loop, LongSupplier progress, Duration limit) {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final Duration PERIOD = Duration.ofSeconds(5);

    HangWatch(Loop loop, LongSupplier progress) {
        this(loop, progress, LIMIT);
    }

    /** The step's result, on the loop, or a failure once there has been no progress for as long as the limit. */
    public <T> CompletableFuture<T> watch(CompletableFuture<T> step, String what) {
        CompletableFuture<T> watched = Futures.on(loop, step);
        lookLater(watched, what, progress.getAsLong(), Duration.ZERO);
        return watched;
    }

    private void lookLater(CompletableFuture<?> watched, String what, long seen, Duration idleBefore) {
        Loop.Timer timer = loop.schedule(PERIOD, () -> {
            long reached = progress.getAsLong();
            Duration idle = reached == seen ? idleBefore.plus(PERIOD) : Duration.ZERO;
            if (idle.compareTo(limit) < 0) {
                lookLater(watched, what, reached, idle);
            } else {
                watched.completeExceptionally(new StillframeException(
                        ErrorCode.UNKNOWN, what + " did not finish within " + limit.toMillis() + " ms"));
            }
        });
        watched.whenComplete((_, _) -> timer.cancel());
    }
}
